package sandbox

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

func TestTheCopyOfASparseFileWaitsForRoom(t *testing.T) {
	t.Run("AtItsFirstChange", func(t *testing.T) { copyWaitsForRoom(t, "true") })
	// Its fill then holds a lock that siblings share.
	t.Run("AfterItsAttributes", func(t *testing.T) { copyWaitsForRoom(t, "chmod 600 /sparse") })
}

func copyWaitsForRoom(t *testing.T, first string) {
	var fits atomic.Bool
	var asked atomic.Int64
	y := newYard(t).another(t, 1<<30, Config{WriteFits: func(*Sandbox, uint64, uint64) bool {
		asked.Add(1)
		return fits.Load()
	}})
	parent := y.create(t, nil)
	parent.sh("yes | head -c 40M >/sparse; truncate -s 400M /sparse")
	const show = "head -c 41M /sparse | sha256sum; stat -c %s /sparse"
	want, saved := parent.sh(show), parent.snapshot()
	awaitAsking := func(b box) {
		t.Helper()
		for before, began := asked.Load(), time.Now(); asked.Load() < before+10; time.Sleep(10 * time.Millisecond) {
			if used := b.DiskBytes() >> 20; used > 20 || time.Since(began) > time.Minute {
				t.Fatalf("its copy does not wait for room, and has taken %d MiB", used)
			}
		}
	}

	siblings := []box{y.start(t, saved, Options{Child: true}), y.start(t, saved, Options{Child: true})}
	for _, b := range siblings {
		b.sh(first)
		b.must(&api.ExecRequest{Target: key("writer"), Background: true, Script: ": 1<>/sparse && echo opened >/done"})
		awaitAsking(b)
	}
	// The second can be moved meanwhile, and then waits again.
	b := siblings[1]
	for range 3 {
		if err := b.Park(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := b.Wake(t.Context()); err != nil {
			t.Fatal(err)
		}
		awaitAsking(b)
	}
	fits.Store(true)
	for _, b := range siblings {
		b.attach("writer")
		equal(t, b.sh("cat /done"), "opened\n")
		equal(t, b.sh(show), want)
	}
}
