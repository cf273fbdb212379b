package process

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

// torture captures, offloads or moves a sandbox at random moments until it prints a line, and returns the last sandbox.
func (b *box) torture(gap time.Duration) (last *box, line string, moves int) {
	time.Sleep(rand.N(gap / 4))
	b, moves = b.move(rand.N(Waking+1)), 1
	for began := time.Now(); time.Since(began) < 5*time.Minute; {
		if jailtest.Emulated() && time.Since(began) > time.Minute { // such a machine gets almost nothing done in one gap
			gap = min(gap+gap/4, time.Second)
		}
		if line, ok := b.line(rand.N(gap)); ok {
			return b, line, moves
		}
		if way := rand.N(Waking + 3); way <= Waking {
			b, moves = b.move(way), moves+1
		} else if way == Waking+1 {
			b.offloadAndEvict()
		} else {
			b.capture(true)
		}
	}
	b.Fatal("it never finished")
	return nil, "", 0
}

func TestBusyProgramsDoNotNotice(t *testing.T) {
	t.Parallel()
	eachCase(t, "busy.c", func(t *testing.T, b *box) {
		_, line, moves := b.torture(40 * time.Millisecond)
		if t.Log(moves, "moves"); line != "ok" {
			t.Error(line)
		}
	})
}

// Collectors discard, protect and move memory from many threads, while it is offloaded and brought back.
func TestRuntimesDoNotNoticePaging(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"node":   "node --expose-gc collect.js",
		"java":   "java -Xmx256m -XX:+UseG1GC Collect.java",
		"python": "python3 collect.py",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newWorld(t).start(script + "; read")
			b.expect("ok")
			for round := range 8 {
				switch b.offloadAndEvict(); round % 4 {
				case 1:
					b = b.move(rand.N(Waking + 1))
				case 3:
					b.capture(true)
				}
				if got := b.ask(""); got != "ok" {
					t.Fatalf("round %d: %s", round, got)
				}
			}
		})
	}
}
