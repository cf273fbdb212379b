package cache

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// Readers keep every slot of one cache busy, and another cache over the same store makes one read at a time.
func TestABusyStoreIsNoOutage(t *testing.T) {
	const lasts = 20 * time.Second
	inTurn := func(service time.Duration) func(int64) {
		disk := make(chan struct{}, 1)
		return func(int64) {
			disk <- struct{}{}
			time.Sleep(service)
			<-disk
		}
	}
	for name, test := range map[string]struct {
		store  func() (serve func(offset int64))
		outage bool
	}{
		"reads take turns": {func() func(int64) { return inTurn(100 * time.Millisecond) }, false},
		"nothing answers":  {func() func(int64) { return func(int64) { time.Sleep(lasts) } }, true},
		"one disk is silent": {func() func(int64) {
			others := inTurn(5 * time.Millisecond)
			return func(offset int64) {
				if others(offset); offset == 0 {
					time.Sleep(lasts)
				}
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			store, refs := fill(t, 1, pack.NewUploader)
			synctest.Test(t, func(t *testing.T) {
				serve := test.store()
				store.onRead = func(offset int64, _ []byte) { serve(offset) }
				busy, other := must(New(Config{Store: store})), must(New(Config{Store: store}))
				end := time.Now().Add(lasts)
				var readers sync.WaitGroup
				for i := range int64(defaultMaxStoreReads + 1) {
					c := busy
					if i == 0 {
						c = other
					}
					readers.Go(func() {
						for time.Now().Before(end) {
							must(c.readStore(span{refs[0].Pack, i, i + 1}))
						}
					})
				}
				for time.Sleep(1100 * time.Millisecond); time.Now().Before(end); time.Sleep(130 * time.Millisecond) {
					waits := busy.StoreWaits().Join(other.StoreWaits())
					if waits.Silent < time.Second || waits.Outage() > time.Second != test.outage {
						t.Errorf("%v before the end: %+v", time.Until(end), waits)
						break
					}
				}
				readers.Wait()
			})
		})
	}
}

// A pack that is fetched ahead from a slow disk holds no program up, until one wants a chunk of it.
func TestAPackThatNobodyHasComeToIsNoOutage(t *testing.T) {
	store, refs := fill(t, 1, pack.NewUploader)
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		store.onRead = func(int64, []byte) { time.Sleep(5 * time.Second) }
		c := must(New(Config{Store: store, Dir: dir, MaxBytes: 1 << 30}))
		c.PrefetchWhole([]pack.ID{refs[0].Pack})
		time.Sleep(2 * time.Second)
		if waits := c.StoreWaits(); waits.Outage() != 0 || waits.Oldest != 0 || waits.All().Outage() != 2*time.Second {
			t.Errorf("with no reader: %+v", waits)
		}
		var reader sync.WaitGroup
		reader.Go(func() { must(c.Get(t.Context(), refs[0])) })
		time.Sleep(time.Second)
		if waits := c.StoreWaits(); waits.Outage() < time.Second || waits.Oldest < time.Second {
			t.Errorf("with a reader: %+v", waits)
		}
		reader.Wait()
	})
}
