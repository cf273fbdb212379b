package process

import (
	"strings"
	"testing"
	"time"
)

// eachCase builds a program of testdata, and starts each of its cases in a sandbox of its own.
func eachCase(t *testing.T, program string, run func(*testing.T, *box)) {
	w := newWorld(t)
	out, status := w.empty(noOffsets).jail.Run(t, "cd "+testdata(t)+" && gcc -O1 -w -pthread -o /tmp/program "+program+" -lm && /tmp/program")
	if status != 0 {
		t.Fatal(out)
	}
	for name := range strings.FieldsSeq(out) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own := *w
			own.TB = t
			run(t, own.start("/tmp/program "+name+"; read"))
		})
	}
}

// Wherever a case says "ready", it is captured while it runs on, perhaps offloaded, and moved twice.
func TestStateSurvives(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"kernel.c", "memory.c", "paging.c", "captured.c", "kernel.c, offloaded", "memory.c, offloaded"} {
		program, offloads := strings.CutSuffix(name, ", offloaded")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachCase(t, program, func(t *testing.T, b *box) {
				line, _ := b.line(time.Minute)
				for line == "ready" {
					if b.capture(true); offloads {
						b.offloadAndEvict()
					}
					b = b.move(Waking).move(Forking)
					line = b.ask("")
				}
				if line != "ok" {
					t.Error(line)
				}
			})
		})
	}
}
