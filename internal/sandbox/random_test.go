package sandbox

import (
	"context"
	"embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

//go:embed testdata/random_pages.c testdata/random_pool.c
var randomPrograms embed.FS

var (
	randomSeed = flag.Uint64("seed", rand.Uint64N(1e9), "the first seed of TestRandomMemory; it decides the draws, but not their interleaving")
	randomFor  = flag.Duration("long", 0, "run the long form of TestRandomMemory, on one seed after another, for this long")
)

// commandsMiB is what random_pool.c leaves of its limit for the shells that look at it.
const commandsMiB = 8

// Programs check their memory while all that a host does to it is done, or given up, at random moments.
func TestRandomMemory(t *testing.T) {
	y, end := newYard(t).another(t, 6<<30, Config{TryEveryCapture: true}), time.Now().Add(*randomFor)
	moves, poolMiB := 12, []uint64{48, 96}
	if *randomFor > 0 {
		moves, poolMiB = 60, []uint64{48, 96, 256, 448}
	}
	for _, program := range []string{"pages", "pool"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			for seed := *randomSeed; seed == *randomSeed || time.Now().Before(end); seed++ {
				t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
					w := &memoryWalk{y: y, random: rand.New(rand.NewPCG(seed, 0))}
					limit := uint64(1024)
					if program == "pool" {
						limit = poolMiB[w.random.IntN(len(poolMiB))]
					}
					w.box = y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: limit}})
					source, err := randomPrograms.ReadFile("testdata/random_" + program + ".c")
					check(t, err)
					w.must(&api.ExecRequest{Stdin: source, Script: "gcc -O1 -w -pthread -xc -o /random - && touch /fail /beat"})
					w.must(&api.ExecRequest{Background: true, Script: fmt.Sprintf("cd /; /random %d %d; echo ended $? >>/fail", seed, limit-commandsMiB)})
					w.run(t, moves)
				})
			}
		})
	}
}

// A memoryWalk takes a program through random moves.
type memoryWalk struct {
	box
	y      *yard
	random *rand.Rand
}

func (w *memoryWalk) run(t *testing.T, moves int) {
	var history []string
	defer func() {
		if t.Failed() {
			t.Logf("with a limit of %d MiB, after %v", w.spec.GetLimits().GetMemoryMb(), history)
		}
	}()
	all := strings.Fields("pause park snapshot snapshot fork fork sibling offload offload offload offload cut-snapshot cut-snapshot cut-offload cut-park evict slow-offload slow-offload")
	w.goesOn()
	for range moves {
		time.Sleep(time.Duration(w.random.IntN(1<<w.random.IntN(10))) * time.Millisecond)
		history = append(history, all[w.random.IntN(len(all))])
		if w.take(history[len(history)-1]); w.random.IntN(3) == 0 {
			equal(t, w.sh("cat /fail"), "")
		}
	}
	w.goesOn()
	time.Sleep(time.Second)
	equal(t, w.sh("cat /fail"), "")
}

func (w *memoryWalk) goesOn() {
	const beat = "od -An -tu8 -N8 /beat"
	first := w.sh(beat)
	eventually(w.t, "the program goes on", func() bool {
		equal(w.t, w.sh("cat /fail"), "")
		return w.sh(beat) != first
	})
}

func (w *memoryWalk) take(move string) {
	t, y := w.t, w.y
	short, cancel := context.WithTimeout(t.Context(), time.Duration(w.random.IntN(1<<(10+w.random.IntN(9))))*time.Microsecond)
	defer cancel()
	switch move {
	case "pause":
		w.box = w.move(y)
	case "park":
		check(t, w.Park(t.Context()))
	case "offload":
		y.SpareCores(w.random.IntN(2) == 0)
		check(t, w.OffloadNow(t.Context()))
	case "snapshot", "fork", "sibling":
		c, err := w.Snapshot(t.Context())
		check(t, err)
		defer c.Release()
		if move == "snapshot" {
			return
		}
		child := Options{Spec: w.spec, Child: true}
		other := y.start(t, c.Root, child)
		if move == "sibling" {
			w.Destroy()
			w.box = y.start(t, c.Root, child)
		}
		if time.Sleep(300 * time.Millisecond); w.random.IntN(2) == 0 {
			w.box, other = other, w.box
		}
		equal(t, other.sh("cat /fail"), "")
		other.Destroy()
	case "cut-snapshot":
		if c, err := w.Snapshot(short); err == nil {
			c.Release()
		}
	case "cut-offload":
		_ = w.OffloadNow(short) // it may or may not be in time
	case "slow-offload": // its pages stay in the backlog during the next moves
		y.LimitUnwritten(1 << 30)
		holdWrites(time.Duration(w.random.IntN(1000)) * time.Millisecond)
		check(t, w.OffloadNow(t.Context()))
	case "cut-park":
		_ = w.Park(short) // likewise
	case "evict":
		for freed, n := uint64(1), 0; freed > 0 && n < 10; n++ {
			freed, _ = y.pager.Evict(1, time.Now())
		}
		check(t, y.env.Chunks.Evict(cache.Eviction{}))
	}
}

// holdWrites takes the turns at the disk that are free, and gives them back after a while.
func holdWrites(d time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		if done, err := pagecache.Writing(ctx); err == nil {
			time.AfterFunc(d, done)
		}
	}
}
