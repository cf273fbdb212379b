//go:build known

package upgrade

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/client"
)

// The stubs of such a process repeat no call. Python would, so it calls the C library itself.
func TestSignalsFailNoFirstWriteOfAProcessOfLevelOne(t *testing.T) {
	const program = `import ctypes, os, signal, time
libc = ctypes.CDLL(None)
signal.signal(signal.SIGALRM, lambda *_: None)
open("/ready", "w").close()
while not os.path.exists("/go"): time.sleep(0.01)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
failed = sum(libc.open(b"/w/%d" % n, os.O_WRONLY) < 0 for n in range(10))
signal.setitimer(signal.ITIMER_REAL, 0)
os.system(f"echo {failed} >/failed")`
	c := startAs(t, levelOneBuild, "--hosts", "1")
	box, err := c.Create(t.Context(), "base", client.Options{})
	check(t, err)
	sh(t, box, "mkdir /w; for n in {0..9}; do yes | head -c 4M >/w/$n; done; setsid python3 -c '"+program+"' </dev/null &>/log &\nuntil [ -e /ready ]; do sleep 0.01; done")
	restartAs(c, thisBuild)
	box = c.SandboxAt(box.ID, box.Generation())
	if failed := strings.TrimSpace(sh(t, box, "touch /go; until [ -s /failed -o -s /log ]; do sleep 0.01; done; cat /failed /log")); failed != "0" {
		t.Errorf("of 10 first writes, these failed: %s", failed)
	}
}
