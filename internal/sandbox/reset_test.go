package sandbox

import (
	"runtime"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func TestResettingAConnectionInterrupts(t *testing.T) {
	jailtest.StartOutside(t)
	y := newYard(t)
	online := &api.Spec{Network: &api.Network{Open: true}}
	connected := func() box {
		b := y.create(t, online)
		b.must(&api.ExecRequest{Target: key("k"), Background: true, Script: "exec 3<>/dev/tcp/" + jailtest.ServerAddr + "/7; echo >&3; read <&3; >/ready; read <&3"})
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
		return b
	}
	resetBy := func(b box) string { return b.attach("k").exit.Stalled.GetReason() }

	b := connected()
	if child := y.start(t, b.snapshot(), Options{Child: true, Spec: online}); resetBy(child) == connectionsReset {
		t.Error("a fork has interrupted its child's command")
	}
	if resetBy(b.move(y)) == "" {
		t.Error("a pause has not interrupted the command")
	}
	b = connected()
	if y.ResetConnections(); resetBy(b) == "" {
		t.Error("a fence has not interrupted the command")
	}
}

func TestAwaitingWarmthDuringAWake(t *testing.T) {
	b := newYard(t).create(t, nil)
	b.sh("sleep 1000 >/dev/null 2>&1 &")
	for range 20 {
		check(t, b.Park(t.Context()))
		var waiting sync.WaitGroup
		waiting.Go(func() {
			for b.Parked() && b.Err() == nil {
				runtime.Gosched()
			}
			b.AwaitWarm(t.Context())
		})
		check(t, b.Wake(t.Context()))
		waiting.Wait()
	}
	equal(t, b.sh("echo fine"), "fine\n")
}

func TestARefusalByAHostWhoseEgressIsClosedInterrupts(t *testing.T) {
	jailtest.StartOutside(t)
	y := newYard(t)
	connect := func(b box, addr string) *api.Exit {
		return b.must(&api.ExecRequest{Script: "if exec 3<>/dev/tcp/" + addr + "/7; then echo reached; fi"}).exit
	}
	b := y.create(t, &api.Spec{Network: &api.Network{Open: true}})
	y.CloseEgress(true)
	b.wantInterrupted(connect(b, "169.254.169.254"), false) // which it may never reach
	b.wantInterrupted(connect(b, jailtest.ServerAddr), true)
	y.CloseEgress(false)
	b.nextIsInterrupted() // for the job that it might have been
	b.wantInterrupted(connect(b, jailtest.ServerAddr), false)
}
