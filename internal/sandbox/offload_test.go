package sandbox

import (
	_ "embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/cache"
)

//go:embed testdata/churn.c
var churnSource []byte

var churnRounds = flag.Int("churn", 30, "how often memory is changed between the things that a host does to it")

func (b box) offloadWhenIdle() {
	b.t.Helper()
	eventually(b.t, "the sandbox is idle enough to offload", func() bool {
		tried, err := b.Offload(b.t.Context())
		check(b.t, err)
		return tried
	})
}

func testAnOffloadOfNothingHoldsNothing(t *testing.T, y *yard) {
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Argv: []string{"sleep", "infinity"}, Background: true})
	b.offloadWhenIdle()
	equal(t, len(b.current().mapped), 0)
}

func testACallEndsEveryBackgroundTask(t *testing.T, y *yard) {
	b := y.create(t, nil)
	var background sync.WaitGroup
	for range 2 {
		ctx, finish := b.untilCalled(t.Context())
		background.Go(func() {
			if <-ctx.Done(); !finish() {
				t.Error("a background task ended, and not for the call")
			}
		})
	}
	defer b.beginCall()()
	background.Wait()
	late, finish := b.untilCalled(t.Context())
	equal(t, late.Err() != nil && finish(), true)
}

// A capture searches only written pages for SQLite's records. One that it missed would cost commits after a restore.
func testOffloadKeepsDatabasesKnown(t *testing.T, y *yard) {
	const script = `python3 -uc '
import sqlite3
def connect(n): return sqlite3.connect(f"/db{n}", isolation_level=None)
old, padding = [], []
for n in range(8):
    old.append(connect(n))
    old[n].executescript("pragma journal_mode=wal; create table t(n)")
    padding += [b"x" * 1000 + bytes([i % 256]) for i in range(1000)]
open("/filled", "w")
input()
another = connect("another")
another.execute("create table t(n)")
open("/opened", "w")
input()
for n in range(8):
    new = connect(n)
    new.execute("insert into t values(1)")
    new.close()
    old[n].execute("insert into t values(2)")
print([connect(n).execute("select sum(n) from t").fetchone()[0] for n in range(8)])'`
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Script: script, KeepStdin: true, Background: true})
	b.sh("until [ -e /filled ]; do sleep 0.02; done")
	b.offloadWhenIdle()
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
	b.sh("until [ -e /opened ]; do sleep 0.02; done")
	b = b.move(y)
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
	r := b.attach("k")
	equal(t, r.out()+r.stderr.String(), "[3, 3, 3, 3, 3, 3, 3, 3]\n")
}

// A program checks its memory against a model, while everything that a host does to memory is done in any order.
// Packs are let go as early as a host would, and nothing is left in a cache to hide their loss.
func testAnyOrderOfRelief(t *testing.T, y *yard) {
	seed := rand.Int32()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Stdin: churnSource, Script: "gcc -O1 -xc -o /churn - && mkfifo /in /out"})
	b.must(&api.ExecRequest{Background: true, Script: fmt.Sprintf("exec /churn %d 0<>/in 1<>/out 2>&1", seed)})
	for range *churnRounds {
		equal(t, b.sh("echo >/in; dd if=/out bs=999 count=1 status=none"), ".")
		switch random.IntN(10) {
		case 8, 9: // a call arrives at some point of it
			var relief sync.WaitGroup
			parks := random.IntN(2) == 0
			relief.Go(func() {
				var err error
				if parks {
					_, err = b.ParkIfIdle(t.Context())
				} else {
					_, err = b.Offload(t.Context())
				}
				if err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Duration(random.IntN(1<<random.IntN(17))) * time.Microsecond)
			b.sh("true")
			relief.Wait()
		case 0:
			b = b.move(y)
		case 1:
			check(t, b.Park(t.Context()))
		case 2, 3:
			c, err := b.Snapshot(t.Context())
			check(t, err)
			if random.IntN(2) == 0 {
				b.Destroy()
				b = y.start(t, c.Root, Options{Child: true})
			}
			c.Release()
		default:
			b.offloadWhenIdle()
		}
		for freed := uint64(random.IntN(2)); freed > 0; {
			freed, _ = y.pager.Evict(1, time.Now())
		}
		check(t, y.env.Files.Evict(t.Context(), cache.Eviction{}))
		check(t, y.env.Chunks.Evict(cache.Eviction{}))
	}
}
