package sandbox

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// A service manager may send SIGTERM to every process beneath a host.
func testSIGTERMFromOutsideIsALoss(t *testing.T, y *yard) {
	b := y.create(t, nil)
	// No program can send one that passes for that, even with no room left to queue its details.
	equal(t, b.sh(`kill 1; python3 -c '
import ctypes, os, signal, struct, time
libc, info = ctypes.CDLL(None), lambda code: struct.pack("5i108x", 15, 0, code, 0, 65534)
signal.pthread_sigmask(signal.SIG_BLOCK, [40])
for full in False, True:
    while full and not libc.sigqueue(os.getpid(), 40, 0): pass
    for code in 0, -1: libc.syscall(129, 1, 15, info(code)); time.sleep(0.05)'; echo alive`), "alive\n")
	equal(t, b.sh("echo alive"), "alive\n")

	check(t, unix.Kill(b.current().jail.PID(), unix.SIGTERM))
	_, err := b.exec(&api.ExecRequest{Script: "sleep 20"})
	eventually(t, "it has ended", func() bool { return err == nil || b.Err() != nil })
	wantKind(t, b.Err(), api.SandboxLost)
}

func testCutOutputIsSaidToBe(t *testing.T, y *yard) {
	b := y.create(t, nil)
	for script, cut := range map[string]bool{
		`exec > >(all=$(cat); sleep 1000; echo "$all"); echo written`: true,
		`exec > >(tee /dev/null); echo written`:                       false,
		`sleep 1000 & echo written`:                                   false,
	} {
		r, err := b.exec(&api.ExecRequest{Script: script})
		check(t, err)
		equal(t, r.exit.OutputCut, cut)
	}
}

// testCutOutputHidesNoLimit is CI-13. Docker's layer and the providers go by the hint.
func testCutOutputHidesNoLimit(t *testing.T, y *yard) {
	b := y.create(t, &api.Spec{Limits: &api.Limits{DiskMb: 64}})
	r, err := b.exec(&api.ExecRequest{Script: `exec > >(all=$(cat); sleep 1000; echo "$all"); cat /dev/zero >/full; echo written`})
	check(t, err)
	equal(t, r.exit.OutputCut, true)
	if !strings.Contains(r.exit.Hint, "disk is full") || !strings.Contains(r.exit.Hint, "cut short") {
		t.Fatalf("the hint is %q", r.exit.Hint)
	}
}
