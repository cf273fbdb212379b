package warden

import (
	"crypto/rand"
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
	go enforce(ours, group, time.Minute)
	fence, err := newFence(theirs)
	if err != nil {
		t.Fatal(err)
	}
	defer fence.timer.set(0)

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
	go enforce(ours, group, time.Minute)
	eventually(t, "the warden has read them", func() bool { return !hasMessage(ours) })
	if group.Frozen() || hasMessage(theirs) {
		t.Error("the warden has frozen the sandboxes")
	}
}

// HS-2: a renewal comes while the sandboxes are frozen, and runs out before the daemon has taken over.
func TestEveryDeadlineThatPassesIsConfirmed(t *testing.T) {
	group, ours, theirs := fenceParts(t)
	go enforce(ours, group, time.Minute)
	theirs.SetReadDeadline(time.Now().Add(15 * time.Second))
	expect := func(want Instant) {
		t.Helper()
		if got, err := receive(theirs); err != nil || got != want {
			t.Fatalf("the warden said %d (%v), and not %d", got, err, want)
		}
	}
	first := Now()
	send(theirs, first)
	expect(first)
	expect(takeOver)
	second := Now() + Instant(time.Second)
	send(theirs, second)
	expect(second)
	if !group.Frozen() {
		t.Error("the sandboxes are not frozen")
	}
}
