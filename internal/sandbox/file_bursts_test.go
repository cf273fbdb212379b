package sandbox

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// HS-5: however many calls read files at once, they hold no more than their host's pools.
func TestReadsAtOnceShareTheirHostsMemory(t *testing.T) {
	const pool, calls = 4 << 20, 200
	b := newYard(t).another(t, 1<<30, Config{StreamMemory: pool}).create(t, nil)
	b.sh("mkdir /one /many; yes | head -c 1M > /one/data; cd /many; seq 8000 | xargs touch")

	for name, read := range map[string]func(send func([]byte) error) error{
		"files": func(send func([]byte) error) error {
			return b.Files().ReadFile(t.Context(), &api.ReadFileRequest{Path: "/one/data"}, send)
		},
		"archives": func(send func([]byte) error) error {
			return b.Files().ReadArchive(t.Context(), &api.PathRequest{Path: "/one"}, send)
		},
	} {
		before, proceed := liveHeap(), make(chan struct{})
		var sending, all sync.WaitGroup
		for range calls {
			sending.Add(1)
			all.Go(func() {
				got, sends := 0, sync.OnceFunc(sending.Done)
				defer sends()
				if err := read(func(piece []byte) error {
					sends()
					<-proceed
					got += len(piece)
					runtime.KeepAlive(piece)
					return nil
				}); err != nil || got < 1<<20 {
					t.Errorf("%s: got %d bytes and %v", name, got, err)
				}
			})
		}
		if sending.Wait(); liveHeap()-before > pool+calls*(128<<10) {
			t.Errorf("%d reads of %s hold %d MiB", calls, name, (liveHeap()-before)>>20)
		}
		close(proceed)
		all.Wait()
	}

	list := func(ctx context.Context, path string) (int, error) {
		res, err := b.Files().ListDir(ctx, &api.PathRequest{Path: path})
		return len(res.GetEntries()), err
	}
	unsent, sent := context.WithCancel(t.Context())
	defer sent()
	_, err := list(unsent, "/many")
	check(t, err)
	soon, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := list(soon, "/many"); err == nil || !errors.Is(soon.Err(), context.DeadlineExceeded) {
		t.Errorf("a second listing that is larger than the pool did not wait: %v", err)
	}
	_, err = list(t.Context(), "/one")
	check(t, err)
	sent()
	count, err := list(t.Context(), "/many")
	check(t, err)
	equal(t, count, 8000)
}
