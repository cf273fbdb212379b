package warden

import (
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

func TestThawsOnlyOnceTheDaemonHasTakenOver(t *testing.T) {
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
