package sandbox

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// uncloned gives a file of 300 MiB too many holes for a clone, and too few for the host to copy it.
const uncloned = "; truncate -s 400M /large"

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
			return b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/large", Data: []byte("x"), Keep: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, nil)
			b.sh("yes " + name + " | head -c 300M >/large" + uncloned)
			b = b.move(y)
			b.sh("echo warm")
			pauseMeanwhile(t, y, b, write)
		})
	}
	t.Run("OfAWake", func(t *testing.T) {
		b := y.create(t, nil)
		b.sh("yes | head -c 300M >/large" + uncloned)
		b = b.move(y)
		// A restore copies up a file that has a writer, which this one gets from outside.
		b.sh("touch /held; sleep 1000 3>>/held >/dev/null 2>&1 & until [ -e /proc/$!/fd/3 ]; do :; done")
		b.parkWhenIdle()
		check(t, unix.Renameat(int(b.Disks.root.Fd()), "large", int(b.Disks.root.Fd()), "held"))
		pauseMeanwhile(t, y, b, func(b box) error { return b.Wake(t.Context()) })
	})
}

// A slowFiller is held up the first time.
type slowFiller struct {
	process.Filler
	delay time.Duration
	once  sync.Once
	began chan struct{}
}

func (f *slowFiller) Fill(ctx context.Context, file int, data snapshot.Blob) error {
	f.once.Do(func() {
		close(f.began)
		time.Sleep(f.delay)
	})
	return f.Filler.Fill(ctx, file, data)
}

func testACaptureWaitsForASlowFill(t *testing.T, y *yard) {
	b := y.create(t, nil)
	b.sh("mkdir /w; for f in {1..8}; do yes | head -c 64K >/w/$f; done") // a busy host may decline to fill one
	b = b.move(y)
	b.sh("true")
	slow := &slowFiller{Filler: b.Disks.main, delay: 12 * time.Second, began: make(chan struct{})} // longer than a freeze waits for a thread
	b.current().processes.SetDisk(process.Disk{Tree: b.Disks.tree, Reader: y.cfg.Chunks, OpenWritten: b.Disks.main.OpenWritten, Filler: slow, Copying: b.watchdog.watchCopy})
	b.must(&api.ExecRequest{Target: key("writer"), Background: true, Script: "cd /w; chmod 600 *; for f in *; do echo n 1<>$f; done; sort * | uniq -c | xargs"})
	select {
	case <-slow.began:
	case <-time.After(time.Minute):
		t.Fatal("no file was filled")
	}
	child := y.start(t, b.snapshot(), Options{Child: true})
	equal(t, b.attach("writer").out(), "8 n 262136 y\n")
	equal(t, child.attach("writer").out(), "8 n 262136 y\n")
}

// Go's runtime and the daemon's children send signals at any time, and one would make a copy-up start afresh.
func testTheDaemonsSignalsLeaveItsCopyUpAlone(t *testing.T, y *yard) {
	b := y.create(t, nil)
	b.sh("yes signals | head -c 32M >/large")
	b = b.move(y)
	b.sh("true")
	thread, opened := make(chan int), make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread <- unix.Gettid()
		f, err := b.Disks.rootFS().Create("/large", 0, files.User{})
		if err == nil {
			err = f.Close()
		}
		opened <- err
	}()
	for tid, began := <-thread, time.Now(); time.Since(began) < 2*time.Minute; {
		select {
		case err := <-opened:
			check(t, err)
			return
		case <-time.After(time.Millisecond):
			check(t, unix.Tgkill(unix.Getpid(), tid, unix.SIGURG))
		}
	}
	t.Fatal("the copy went on for as long as the signals, and then gave", <-opened)
}

func testFillsExcuseNoOtherThread(t *testing.T, y *yard) {
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Stdin: []byte(strings.Replace(slowToStop, "+ 12", "+ 600", 1)), Script: "gcc -xc -o /slow -"})
	b.sh("mkdir /w; for i in {1..300}; do echo old >/w/$i; done")
	b = b.move(y)
	b.inFlight(&api.ExecRequest{Script: "nice -19 /slow"})
	b.inFlight(&api.ExecRequest{Script: "cd /w; chmod 600 *; for f in *; do echo new | tee -a $f; sleep 1; done"}) // tee handles no signal, and so runs on
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	frozen, err := b.current().processes.Freeze(ctx)
	if err == nil {
		frozen.Thaw()
	}
	if err == nil || ctx.Err() != nil {
		t.Fatalf("the freeze gave %v, and its minute %v", err, ctx.Err())
	}
}
