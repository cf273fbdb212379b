package warden

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

const (
	childVariable = "WARDEN_TEST_DAEMON"
	testTerm      = 200 * time.Millisecond
)

// As a child, the test is a daemon that renews once and is then stopped.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	fence, err := newFence(inherit(1)[0])
	if err != nil || fence.Extend(Now(), time.Second) != nil {
		os.Exit(1)
	}
	unix.Kill(os.Getpid(), unix.SIGSTOP)
	time.Sleep(time.Hour)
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
	go enforce(ours, group, time.Minute)
	fence, err := newFence(theirs)
	if err != nil {
		t.Fatal(err)
	}
	defer fence.timer.set(0)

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

func TestKernelKillsAStoppedDaemonWhoseWardenIsSilent(t *testing.T) {
	ours, theirs, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	daemon := exec.CommandContext(ctx, os.Args[0])
	daemon.Env, daemon.ExtraFiles = append(os.Environ(), childVariable+"=1"), []*os.File{theirs}
	daemon.Run()
	if status := daemon.ProcessState.Sys().(syscall.WaitStatus); ctx.Err() != nil || status.Signal() != unix.SIGKILL {
		t.Fatalf("the daemon ended with %v (%v)", daemon.ProcessState, ctx.Err())
	}
}
