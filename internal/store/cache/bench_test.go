package cache

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// BenchmarkStorm has 16 sandboxes on each of 40 cold hosts read the same chunks of an image, one after another.
// The store is modelled on Ceph as it was measured: 32 requests at a time, of 6 ms each.
func BenchmarkStorm(b *testing.B) {
	const hosts, sandboxes, chunks, wanted = 40, 16, 1000, 250
	for _, design := range []string{"direct", "merged", "peers", "peers+prefetch"} {
		b.Run(design, func(b *testing.B) {
			store, all := fill(b, chunks, pack.NewSharedUploader)
			slots := make(chan struct{}, 32)
			store.onRead = func(int64, []byte) {
				slots <- struct{}{}
				time.Sleep(6 * time.Millisecond)
				<-slots
			}
			var refs []pack.Ref
			for _, i := range rand.Perm(chunks / 10)[:wanted/10] { // in runs, as files are
				refs = append(refs, all[10*i:10*i+10]...)
			}
			for b.Loop() {
				var wg sync.WaitGroup
				for _, c := range cluster(b, store, hosts) {
					if c.peers.patience = peerPatience; design == "merged" {
						c.SetPeers(nil, nil)
					} else {
						c.peers.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4}}
					}
					for range sandboxes {
						wg.Go(func() {
							if design == "direct" {
								for _, ref := range refs {
									must(store.Get(b.Context(), ref.Pack.String(), int64(ref.Offset), int64(ref.Length)))
								}
								return
							}
							if design == "peers+prefetch" {
								must(0, c.Prefetch(b.Context(), refs))
							}
							readAll(b, c, refs)
						})
					}
				}
				wg.Wait()
			}
			b.ReportMetric(float64(store.reads.Load())/float64(b.N), "requests")
			b.ReportMetric(float64(store.bytes.Load())/float64(b.N*wanted*chunkSize), "times-read")
		})
	}
}
