package sandbox

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The job and its debugger end before the pause, so only the next command can tell of the call that was cut short.
func TestACallThatAFenceCutShortIsReportedAfterAPause(t *testing.T) {
	y := newYard(t)
	for name, paused := range map[string]bool{"control": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, nil)
			b.sh("(" + blockedWrite + " >/count; touch /counted) >/dev/null 2>&1 & until [ -e /ready ]; do sleep 0.02; done")
			b.sh(`python3 -c '
import ctypes, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ctypes.CDLL(None).prctl(15, b"debugger")
assert ctypes.CDLL(None).ptrace(0x4206, int(open("/writer").read()), 0, 0) == 0
open("/traced", "w")
signal.sigwait([signal.SIGUSR1])
open("/go", "w")' >/dev/null 2>&1 & until [ -e /traced ]; do sleep 0.02; done`)
			y.fence(t, func() {})
			for _, pid := range b.current().jail.Cgroup().PIDs() {
				if status, _ := tracee.ReadFields(pid, "status"); status.Get("Name") == "debugger" {
					check(t, unix.Kill(pid, unix.SIGUSR1))
				}
			}
			eventually(t, "the job has ended", func() bool {
				_, err := b.read("/counted")
				return err == nil
			})
			if paused {
				b = b.move(y)
			}
			if r := b.must(&api.ExecRequest{Script: "cat /count"}); r.out() != "1000000\n" && !r.exit.Stalled.GetInterrupted() {
				t.Errorf("the job counted %s bytes, and the next command was not told", strings.TrimSpace(r.out()))
			}
		})
	}
}
