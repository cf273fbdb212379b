package host

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
)

func TestALifeDoesNotCountTheTimeThatItsOwnerWaited(t *testing.T) {
	const ttl = 20 * time.Second
	call := func(d time.Duration) func(*Host) {
		return func(h *Host) {
			defer h.attend([]string{"s"})()
			time.Sleep(d)
		}
	}
	outage := func(h *Host) {
		began := time.Now()
		time.Sleep(3 * time.Second)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.outages.Add(began)
	}
	for name, test := range map[string]struct {
		waits func(*Host)
		lives time.Duration
	}{
		"none":          {func(*Host) {}, ttl},
		"a quick call":  {call(time.Second / 2), ttl},
		"a slow save":   {call(8 * time.Second), ttl + 8*time.Second},
		"a long resume": {call(95 * time.Second), ttl + 95*time.Second},
		"outages that recur": {func(h *Host) {
			for range 4 {
				outage(h)
				time.Sleep(2 * time.Second)
			}
		}, ttl + 12*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := &Host{boxes: map[string]*box{"s": {id: "s"}}}
				h.boxes["s"].live.Store(new(instance))
				for range 100 { // these belong to earlier lives
					call(time.Minute)(h)
					outage(h)
					time.Sleep(time.Second)
				}
				began := time.Now()
				lives := map[string]*api.Life{"s": {Ttl: durationpb.New(ttl), Expires: timestamppb.New(began.Add(ttl))}}
				go test.waits(h)
				for time.Sleep(ttl); len(h.overdue(lives)) == 0 && time.Since(began) < time.Hour; {
					time.Sleep(time.Second / 10)
				}
				if lived := time.Since(began); lived != test.lives {
					t.Errorf("it lived for %v, and not %v", lived, test.lives)
				}
			})
		})
	}
}
