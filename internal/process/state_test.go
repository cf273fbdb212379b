package process

import (
	"math/rand/v2"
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

// Wherever a case says "ready", it is captured while it runs on, then moved twice.
func TestStateSurvives(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"kernel.c", "memory.c"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			eachCase(t, program, func(t *testing.T, b *box) {
				line, _ := b.line(time.Minute)
				for line == "ready" {
					b.capture(true)
					b = b.move(true).move(false)
					line = b.ask("")
				}
				if line != "ok" {
					t.Error(line)
				}
			})
		})
	}
}

// torture captures or moves a sandbox at random moments until it prints a line.
func (b *box) torture(gap time.Duration) (line string, cycles int) {
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); cycles++ {
		if line, ok := b.line(rand.N(gap)); ok {
			return line, cycles
		}
		if way := rand.N(4); way < 2 {
			b = b.move(way == 0)
		} else {
			b.capture(true)
		}
	}
	b.Fatal("it never finished")
	return "", cycles
}

func TestBusyProgramsDoNotNotice(t *testing.T) {
	t.Parallel()
	eachCase(t, "busy.c", func(t *testing.T, b *box) {
		line, cycles := b.torture(40 * time.Millisecond)
		if t.Log(cycles, "cycles"); line != "ok" {
			t.Error(line)
		}
	})
}
