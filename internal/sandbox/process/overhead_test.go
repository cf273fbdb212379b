package process

import (
	"errors"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
)

// startHostile returns a restored case of hostile.c that waits to be told to begin, and where its pager reports failure.
func startHostile(t *testing.T, name string) (*box, <-chan error) {
	w := newWorld(t)
	failures := make(chan error, 1)
	w.pagerFailed = func(err error) {
		select {
		case failures <- err:
		default:
		}
	}
	b := w.start("gcc -O1 -w -pthread -o /tmp/hostile hostile.c && /tmp/hostile " + name + "; read")
	b.expect("ready")
	b = b.move(Forking)
	return b, failures
}

// Each fork copies the pager's table, in the daemon's memory.
func TestTablesOfForksAreLimited(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"many_regions", "many_leaves"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, failures := startHostile(t, name)
			b.memory.LimitOverhead(8 << 20)
			if answer := b.ask(""); answer != "ready" || len(failures) > 0 {
				t.Fatalf("before it forked: %q, %d failures", answer, len(failures))
			}
			if answer := b.ask(""); answer != "ok" {
				t.Fatal(answer)
			}
			select {
			case err := <-failures:
				if !errors.Is(err, pager.ErrOverhead) {
					t.Error(err)
				}
			case <-time.After(10 * time.Second):
				t.Error("the sandbox was not stopped")
			}
		})
	}
}

// Planning one notice takes memory in proportion to its process's mappings. This measures the heap, so it runs alone.
func TestNoticesFromManyThreadsTakeLittleMemory(t *testing.T) {
	b, _ := startHostile(t, "many_notices")
	heap := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		runtime.GC()
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	before := heap()
	most := before
	_, err := b.in.WriteString("\n")
	check(t, err)
	answer, answered := "", false
	for deadline := time.Now().Add(2 * time.Minute); !answered && time.Now().Before(deadline); {
		most = max(most, heap())
		answer, answered = b.line(20 * time.Millisecond)
	}
	if t.Log("the heap grew from", before, "to", most); answer != "ok" || most > before+12<<20 {
		t.Errorf("the answer is %q, and the heap grew by %d bytes", answer, most-before)
	}
}
