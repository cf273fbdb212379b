//go:build known

package sandbox

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// Freezing the jail for most of the time, unknown to the sandbox, stands in for a slow host.
func TestAPauseWaitsForAWakeThatMoves(t *testing.T) {
	y := newYard(t)
	y.silence = 4 * time.Second
	b := y.create(t, nil)
	b.sh("for i in $(seq 300); do sleep 1000 >/dev/null 2>&1 & done")
	check(t, b.Park(t.Context()))
	woken := make(chan error, 1)
	go func() { woken <- b.Wake(t.Context()) }()
	eventually(t, "the wake has begun", func() bool { return b.current() != nil })
	group := b.current().jail.Cgroup()
	paused := b.stopMeanwhile()
	for began := time.Now(); time.Since(began) < 2*y.silence && len(woken) == 0; time.Sleep(2 * time.Millisecond) {
		check(t, group.Freeze())
		time.Sleep(y.silence / 8)
		check(t, group.Thaw())
	}
	check(t, <-woken)
	if err := <-paused; err != nil {
		t.Errorf("the pause gave up on a wake that was moving: %v", err)
	}
}

// The file's server is stopped for most of the time. As the file has a reader, the copy is made with the sandbox stopped.
func TestAPauseWaitsForAFirstWriteThatMoves(t *testing.T) {
	y := newYard(t)
	y.silence = 4 * time.Second
	parent := y.create(t, nil)
	parent.sh("head -c 300M /dev/urandom >/large" + uncloned)
	b := y.start(t, parent.snapshot(), Options{})
	b.must(&api.ExecRequest{Target: key("k"), Script: "exec 3</large; : >/ready; read; echo >>/large", KeepStdin: true, Background: true})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	crawl := func(d time.Duration) {
		for began := time.Now(); time.Since(began) < d; time.Sleep(time.Millisecond) {
			check(t, unix.Kill(y.env.ServerPID, unix.SIGSTOP))
			time.Sleep(y.silence / 16)
			check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT))
		}
	}
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
	time.Sleep(20 * time.Millisecond)
	crawl(y.silence / 2)
	paused := b.stopMeanwhile()
	crawl(2 * y.silence)
	if err := <-paused; err != nil {
		t.Errorf("the pause gave up on a copy that was moving: %v", err)
	}
}

func (b box) stopMeanwhile() <-chan error {
	stopped := make(chan error, 1)
	go func() {
		c, err := b.Stop(b.t.Context())
		if err == nil {
			c.Release()
			b.Continue() // the wake's caller waits for that
		}
		stopped <- err
	}()
	return stopped
}
