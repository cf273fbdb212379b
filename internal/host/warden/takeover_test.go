package warden

import (
	"crypto/rand"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

func fenceParts(t *testing.T) (group *cgroup.Group, ours, theirs *os.File) {
	own, err := cgroup.Own()
	if err != nil {
		t.Fatal(err)
	}
	group, err = own.Child("fence-test-" + rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { group.Remove() })
	ours, theirs, err = socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ours.Close(); theirs.Close() })
	return group, ours, theirs
}

func TestThawsOnlyOnceTheDaemonHasTakenOver(t *testing.T) {
	group, ours, theirs := fenceParts(t)
	daemons, wardens := backstopHere(t)
	go enforce(ours, wardens, group, time.Minute)
	fence := newFence(theirs, daemons)

	frozen, proceed := make(chan bool), make(chan bool)
	fence.OnFreeze(func() func() {
		frozen <- group.Frozen()
		<-proceed
		return func() { frozen <- group.Frozen() }
	})
	if err := fence.Extend(Now(), time.Second); err != nil {
		t.Fatal(err)
	}
	if !<-frozen {
		t.Error("the daemon took over before the freeze")
	}
	fence.Extend(Now(), time.Hour)
	if time.Sleep(2 * tick); !group.Frozen() {
		t.Error("the warden thawed before the daemon had taken over")
	}
	close(proceed)
	if <-frozen {
		t.Error("the daemon let go before the thaw")
	}
}

func TestStaleDeadlinesFreezeNobody(t *testing.T) {
	group, ours, theirs := fenceParts(t)
	// These have waited for a warden that stood still.
	for _, deadline := range []Instant{Now() - 2, Now() - 1, Now() + Instant(time.Hour)} {
		if err := send(theirs, deadline); err != nil {
			t.Fatal(err)
		}
	}
	_, wardens := backstopHere(t)
	go enforce(ours, wardens, group, time.Minute)
	eventually(t, "the warden has read them", func() bool { return !hasMessage(ours) })
	if group.Frozen() || hasMessage(theirs) {
		t.Error("the warden has frozen the sandboxes")
	}
}

// HS-2: a renewal comes while the sandboxes are frozen, and runs out before the daemon has taken over.
func TestADeadlineThatPassesDuringATakeoverKillsNobody(t *testing.T) {
	group, ours, theirs := fenceParts(t)
	daemons, wardens := backstopHere(t)
	go enforce(ours, wardens, group, time.Minute)
	fence := newFence(theirs, daemons)
	frozen := make(chan bool)
	fence.OnFreeze(func() func() {
		close(frozen)
		<-t.Context().Done()
		return func() {}
	})
	fence.Extend(Now(), time.Second)
	<-frozen
	fence.Extend(Now(), time.Second)
	if time.Sleep(time.Second + Grace + tick); !group.Frozen() { // we are the backstop, and so would be killed
		t.Error("the sandboxes are not frozen")
	}
}

// backstopHere makes the test's own process the backstop.
func backstopHere(t *testing.T) (daemons, wardens *os.File) {
	daemons, fromDaemon, err1 := socketPair(unix.SOCK_SEQPACKET)
	wardens, fromWarden, err2 := socketPair(unix.SOCK_SEQPACKET)
	timer, err3 := newKillTimer()
	if err := errors.Join(err1, err2, err3); err != nil {
		t.Fatal(err)
	}
	go serveBackstop(fromDaemon, fromWarden, timer.set)
	t.Cleanup(func() {
		unix.Syscall(unix.SYS_TIMER_DELETE, uintptr(timer), 0, 0)
		daemons.Close()
		wardens.Close()
	})
	return daemons, wardens
}
