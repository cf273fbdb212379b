//go:build known

package blob

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Of four endpoints, the first two that are asked stay silent.
func TestAfterAnOutageEveryCallPassesTwoSilentEndpoints(t *testing.T) {
	data := randomBytes(4 << 20)
	calls := map[string]func(context.Context, Store) error{
		"get":  func(ctx context.Context, s Store) error { _, err := s.Get(ctx, "x", 0, ToEnd); return err },
		"list": func(ctx context.Context, s Store) error { return s.List(ctx, "", func(Info) error { return nil }) },
		"put":  func(ctx context.Context, s Store) error { return s.Put(ctx, "x", data) },
	}
	var all sync.WaitGroup
	defer all.Wait()
	for _, outage := range []time.Duration{0, 20 * time.Second} { // no outage is the control
		for name, do := range calls {
			var silent, second atomic.Int64
			var hosts []string
			back := time.Now().Add(outage)
			for i := int64(1); i <= 4; i++ {
				hosts = append(hosts, gateway(t, data, func(w http.ResponseWriter, r *http.Request) bool {
					switch {
					case r.Method == http.MethodHead:
					case time.Now().Before(back):
						time.Sleep(1100 * time.Millisecond)
						panic(http.ErrAbortHandler)
					case silent.CompareAndSwap(0, i) || silent.Load() == i || second.CompareAndSwap(0, i) || second.Load() == i:
						<-r.Context().Done()
					case r.URL.Query().Has("list-type"):
						fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
					default:
						return false
					}
					return true
				}))
			}
			s := openHosts(t, hosts...)
			all.Go(func() {
				ctx, cancel := context.WithDeadline(t.Context(), back.Add(40*time.Second))
				defer cancel()
				err := do(ctx, s)
				took := time.Since(back).Round(100 * time.Millisecond)
				if err != nil || took > 20*time.Second {
					t.Errorf("a %s ended %v after an outage of %v, with error %.60v", name, took, outage, err)
				}
			})
		}
	}
}
