//go:build known

package process

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// takesItsLeadersPlace has a thread run a new program, which falls asleep after as many context switches as the leader had made.
const takesItsLeadersPlace = `
count = "[int(l.split()[1]) for l in open(\"/proc/self/status\") if l.startswith(\"voluntary\")][0]"
def replace():
    input()
    matches = f"import select, time\nwhile {count} < {eval(count) - 1}: time.sleep(1e-3)\nselect.epoll().poll(600)"
    os.execv(sys.executable, ["python3", "-c", matches])
for _ in range(1000): time.sleep(1e-3)
threading.Thread(target=replace).start()
print("ready", flush=True); signal.pause()
`

func TestASleepIsNotDatedByTheThreadWhoseIDItHasTaken(t *testing.T) {
	if knownbug.Shows(t, "LR-3", `before its program began`) {
		return
	}
	b := newWorld(t).startPython(takesItsLeadersPlace)
	b.awaitIdle()
	pid, noted := b.python(), time.Now()
	status, err := tracee.ReadFields(pid, "status")
	check(t, err)
	b.NoteStatus(pid, status, noted)
	began := monotonic()
	_, err = b.in.WriteString("\n")
	check(t, err)
	b.until("the new program slept", func() bool { return observe(pid).switches == status.Uint("voluntary_ctxt_switches", 10) })
	o := observe(pid)
	o.lastRan = 0 // as when the scheduler has moved it
	if o = b.sleepers.date(pid, o); o.seenAt < began {
		t.Errorf("its sleep is dated %v before its program began", time.Duration(began-o.seenAt))
	}
}
