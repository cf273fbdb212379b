package warden

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

const testTerm = 200 * time.Millisecond

// As a child, the test is a backstop, or a daemon that renews once and is then stopped.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "backstop":
		RunBackstop()
	case "daemon":
		files := inherit(2)
		if dieWith(firstInherited+2) != nil || newFence(files[0], files[1]).Extend(Now(), time.Second) != nil {
			os.Exit(1)
		}
		unix.Kill(os.Getpid(), unix.SIGSTOP)
		time.Sleep(time.Hour)
	default:
		os.Exit(m.Run())
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func TestFreezesAtTheDeadlineAndThawsOnRenewal(t *testing.T) {
	own, err := cgroup.Own()
	if err != nil {
		t.Fatal(err)
	}
	group, err := own.Child("fence-test-" + rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	defer group.Remove()
	ours, theirs, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	daemons, wardens := backstopHere(t)
	go enforce(ours, wardens, group, time.Minute)
	fence := newFence(theirs, daemons)

	if err := fence.Extend(Now(), testTerm); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the group froze", group.Frozen)
	if fence.Open() {
		t.Error("the fence is open while the group is frozen")
	}
	// A renewal that took longer than its term buys nothing.
	fence.Extend(Now()-Instant(2*testTerm), testTerm)
	ctx, cancel := context.WithTimeout(t.Context(), Grace+testTerm)
	defer cancel()
	if fence.Wait(ctx) == nil || !group.Frozen() {
		t.Error("a stale renewal opened the fence")
	}
	// That we are still here shows that the warden's word called the timer off.
	fence.Extend(Now(), time.Hour)
	eventually(t, "the group thawed", func() bool { return !group.Frozen() })
}

// stoppedDaemon starts both children, and returns once the daemon has sent its deadline to ours.
func stoppedDaemon(t *testing.T, group *cgroup.Group, ours, theirs *os.File) (*backstop, <-chan error) {
	all, ended := &groups{whole: group, services: group, sandboxes: group, heap: 1 << 30}, make(chan error, 1)
	b, err := startBackstop(Config{Backstop: []string{"backstop"}}, all)
	if t.Cleanup(b.close); err != nil {
		t.Fatal(err)
	}
	daemon, err := spawn("daemon", []string{"daemon"}, all, all.heap, ended, []*os.File{theirs, b.daemons, b.lifeline})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { daemon.Kill() })
	eventually(t, "the daemon renewed", func() bool { return hasMessage(ours) })
	return b, ended
}

func TestKernelKillsAStoppedDaemonWhoseWardenIsSilent(t *testing.T) {
	for _, toBackstop := range []syscall.Signal{unix.SIGCONT, unix.SIGSTOP} {
		group, ours, theirs := fenceParts(t)
		b, ended := stoppedDaemon(t, group, ours, theirs)
		b.process.Signal(toBackstop)
		select {
		case err := <-ended:
			if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.Sys().(syscall.WaitStatus).Signal() != unix.SIGKILL {
				t.Errorf("the daemon ended with %v", err)
			}
		case <-time.After(time.Minute):
			t.Errorf("the daemon lives, with its backstop %v", toBackstop)
		}
	}
}

// HS-1
func TestAStoppedDaemonLivesOnceItsSandboxesAreFrozen(t *testing.T) {
	group, ours, theirs := fenceParts(t)
	b, ended := stoppedDaemon(t, group, ours, theirs)
	go enforce(ours, b.wardens, group, time.Minute)
	eventually(t, "the group froze", group.Frozen)
	select {
	case err := <-ended:
		t.Errorf("the daemon ended with %v", err)
	case <-time.After(2 * Grace):
	}
}
