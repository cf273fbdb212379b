package sandbox

import (
	"io"
	"maps"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// An estate holds what one sandbox bequeaths, as a warden does.
type estate struct {
	mu    sync.Mutex
	notes map[*os.File][]byte
}

func (y *yard) startBequeathing(t *testing.T, root snapshot.Root, opts Options) (box, *estate) {
	e := &estate{notes: map[*os.File][]byte{}}
	opts.Bequeath = func(fd int, note []byte) (func(), error) {
		fd, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		file := os.NewFile(uintptr(fd), "bequest")
		e.mu.Lock()
		defer e.mu.Unlock()
		e.notes[file] = note
		return func() {
			e.mu.Lock()
			defer e.mu.Unlock()
			delete(e.notes, file)
			closeFile(file)
		}, err
	}
	return y.start(t, y.store(t, root), opts), e
}

// salvage captures what a crash would leave now.
func (e *estate) salvage(t *testing.T, y *yard) snapshot.Root {
	t.Helper()
	e.mu.Lock()
	left := maps.Clone(e.notes)
	e.mu.Unlock()
	var layer, keys *os.File
	for file, note := range left {
		if note == nil {
			keys = file
		} else {
			layer = file
		}
	}
	if layer == nil {
		t.Fatal("a crash would leave nothing")
	}
	c, err := y.CaptureRemains(t.Context(), layer, keys, left[layer])
	check(t, err)
	t.Cleanup(c.Release)
	return c.Root
}

func TestASalvage(t *testing.T) {
	y := newYard(t)
	y = y.another(t, 2<<30, Config{AdmitCapture: func(uint64) (func(), error) { return func() {}, nil }})
	base := y.base
	y.base = snapshot.Root{} // a will needs all its packs in the store
	y.base = y.store(t, base)

	t.Run("KeepsTheFilesOfAWakingSandbox", func(t *testing.T) {
		b, left := y.startBequeathing(t, y.base, Options{})
		b.sh("echo kept >/file; sleep 1000 >/dev/null 2>&1 &")
		b.parkWhenIdle()
		reached, goOn, woken := make(chan struct{}), make(chan struct{}), make(chan error)
		y.connect = func(table *command.Table, r *command.Run, streams map[uint64]*os.File) error {
			y.connect = (*command.Table).Connect
			close(reached)
			<-goOn
			return table.Connect(r, streams)
		}
		go func() { _, err := b.exec(&api.ExecRequest{Script: "true"}); woken <- err }()
		<-reached
		defer func() { close(goOn); check(t, <-woken) }()
		equal(t, y.start(t, left.salvage(t, y), Options{}).sh("cat /file"), "kept\n")
	})

	t.Run("ReadsAClonesChangesPastFailedReadahead", func(t *testing.T) {
		parent := y.create(t, nil)
		parent.sh("head -c 24000123 /dev/urandom >/large")
		b, left := y.startBequeathing(t, parent.snapshot(), Options{Child: true})
		want := b.sh(`python3 -c 'import os
file = os.open("/large", os.O_RDWR)
os.pwrite(file, os.urandom(8 << 20), 0)
for at in range(8 << 20, 24000123, 8192): os.pwrite(file, os.urandom(100), at)
os.pwrite(file, b"end", 24000120)'; md5sum </large`)
		b.Disks.WriteBack()
		b.Disks.main.GiveUpClones()
		large, err := b.Disks.main.OpenWritten("/large")
		check(t, err)
		defer large.Close()
		if _, err := io.Copy(io.Discard, large); err == nil {
			t.Fatal("it has been read without its original")
		}
		equal(t, y.start(t, left.salvage(t, y), Options{}).sh("md5sum </large"), want)
	})

	t.Run("KeepsVolumesWhereTheyWereAndCompletedJobsEnded", func(t *testing.T) {
		spec := &api.Spec{Containers: []*api.Container{
			{Name: "main", Mounts: []*api.Mount{{Volume: "v", Path: "/a/v"}, {Volume: "w", Path: "/a/v/in/w"}}},
			{Name: "seed", Startup: &api.Startup{Cmd: []string{"true"}}},
			{Name: "failed", Startup: &api.Startup{Cmd: []string{"false"}}},
			{Name: "server", Startup: &api.Startup{Cmd: []string{"true"}, HealthCheck: []string{"true"}}},
		}}
		b, left := y.startBequeathing(t, y.containersDisk(t, spec), Options{Spec: spec})
		const look = "find /a /b /c -type f 2>/dev/null | sort | xargs"
		for i, c := range spec.Containers[1:] {
			_, err := b.exec(c.MainRequest(c.Name))
			check(t, err)
			eventually(t, c.Name+" has ended", func() bool { return b.commands.Containers.Statuses()[i+1].State == api.ContainerStatus_EXITED })
		}
		for _, change := range []string{"touch /a/v/in/w/row; mv /a /b; mkdir -p /a/v; touch /a/v/new", "mv /b/v/in /b/v/out; mv /b /c"} {
			want := b.shIn("main", change+"; "+look)
			b, left = y.startBequeathing(t, left.salvage(t, y), Options{Spec: spec})
			equal(t, b.shIn("main", look), want)
			equal(t, b.commands.Containers.Statuses()[1].State, api.ContainerStatus_EXITED)
			for _, again := range b.commands.Containers.Statuses()[2:] { // or nothing that depends on it could start
				equal(t, again.State, api.ContainerStatus_WAITING)
			}
		}
	})
}
