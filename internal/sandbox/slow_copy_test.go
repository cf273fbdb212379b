package sandbox

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// dripFiles lets the file server run only until b's disk has grown, again and again until the given time has passed.
func (y *yard) dripFiles(b box, d time.Duration) {
	defer func() { _ = unix.Kill(y.env.ServerPID, unix.SIGCONT) }() // it is our child
	for began := time.Now(); time.Since(began) < d; time.Sleep(200 * time.Millisecond) {
		used := b.DiskBytes()
		for _ = unix.Kill(y.env.ServerPID, unix.SIGCONT); b.DiskBytes() == used && time.Since(began) < d; {
			time.Sleep(100 * time.Microsecond)
		}
		_ = unix.Kill(y.env.ServerPID, unix.SIGSTOP)
	}
}

// pauseMeanwhile stops b during a copy-up that write causes, and that takes longer than the limit on silence.
func pauseMeanwhile(t *testing.T, y *yard, b box, write func(box) error) {
	written, dripped := make(chan error, 1), make(chan struct{})
	go func() { written <- write(b) }()
	for b.DiskBytes() < 1<<20 && len(written) == 0 {
		time.Sleep(100 * time.Microsecond)
	}
	go func() {
		defer close(dripped)
		y.dripFiles(b, y.silence*3/2)
	}()
	c, err := b.Stop(t.Context())
	<-dripped
	check(t, err)
	c.Release()
	b.Continue()
	check(t, api.Uninterrupted(<-written))
}

func TestAPauseWaitsForACopyThatMoves(t *testing.T) {
	y := newYard(t)
	y.silence = 4 * time.Second
	for name, write := range map[string]func(box) error{
		"OfAProgram": func(b box) error { // a reader has us make the call for it
			_, err := b.exec(&api.ExecRequest{Script: "exec 3</large; echo >>/large"})
			return err
		},
		"OfAFileCall": func(b box) error {
			return b.WriteFile(t.Context(), &api.WriteFileRequest{Path: "/large", Data: []byte("x"), Keep: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, nil)
			b.sh("yes " + name + " | head -c 300M >/large")
			b = b.move(y)
			b.sh("echo warm")
			pauseMeanwhile(t, y, b, write)
		})
	}
	t.Run("OfAWake", func(t *testing.T) {
		b := y.create(t, nil)
		b.sh("yes | head -c 300M >/large")
		b = b.move(y)
		// A restore copies up a file that has a writer, which this one gets from outside.
		b.sh("touch /held; sleep 1000 3>>/held >/dev/null 2>&1 & until [ -e /proc/$!/fd/3 ]; do :; done")
		b.parkWhenIdle()
		check(t, unix.Renameat(int(b.root.Fd()), "large", int(b.root.Fd()), "held"))
		pauseMeanwhile(t, y, b, func(b box) error { return b.Wake(t.Context()) })
	})
}
