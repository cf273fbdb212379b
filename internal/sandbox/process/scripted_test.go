package process

import (
	"strings"
	"testing"
	"time"
)

// runScripted runs one case of a program in testdata, which says line by line what the host is to do with it.
// The control does nothing, which shows that the case passes on plain Linux.
func runScripted(t *testing.T, compile, name string) {
	for _, control := range []bool{true, false} {
		w := newWorld(t)
		if out, status := w.empty(noOffsets).jail.Run(t, "cd "+testdata(t)+" && "+compile+" -O1 -w -pthread -o /tmp/program"); status != 0 {
			t.Fatal(out)
		}
		b := w.start("/tmp/program " + name + ` || echo "status $?"; read`)
		line, _ := b.line(time.Minute)
		for ; strings.HasPrefix(line, "do "); line = b.ask("") {
			switch {
			case control:
			case line == "do offload":
				b.offload()
			case line == "do stop":
				b.standStill(t.Context(), func() {})
			case line == "do snapshot":
				b.capture(true)
			case line == "do pause":
				b = b.move(Resuming)
			default:
				t.Fatal(line)
			}
		}
		if line != "ok" && control {
			t.Fatalf("left alone, it ends with %q", line)
		} else if line != "ok" {
			t.Errorf("the program says %q", line)
		}
	}
}

func TestAMappingOfATruncatedFileIsCaptured(t *testing.T) {
	t.Parallel()
	runScripted(t, "gcc rare_memory.c", "truncated")
}

func TestAReclaimedPageIsCaptured(t *testing.T) {
	t.Parallel()
	runScripted(t, "gcc rare_memory.c", "reclaimed")
}

func TestAThreadInAStubCanBeCancelled(t *testing.T) {
	t.Parallel()
	runScripted(t, "musl-gcc cancel_in_stub.c", "cancelled")
}

func TestSeveralMappingsMoveOrNone(t *testing.T) {
	t.Parallel()
	runScripted(t, "gcc rare_memory.c", "several_mappings_move")
}
