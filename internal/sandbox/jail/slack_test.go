package jail_test

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func TestProgramsDoNotInheritTheDaemonsTimerSlack(t *testing.T) {
	runtime.LockOSThread() // the zygote is this thread's child
	defer runtime.UnlockOSThread()
	check(t, unix.Prctl(unix.PR_SET_TIMERSLACK, 250_000, 0, 0, 0))
	factory := jailtest.Factory(t, nil)
	check(t, unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0))
	j := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	equal(t, sh(t, j, "cat /proc/self/timerslack_ns"), "50000\n")
}
