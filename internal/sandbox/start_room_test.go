package sandbox

import (
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// startWhenThereIsRoom starts a fork, which must wait until makeRoom has been called. awaited is what the host is asked to free.
func (y *yard) startWhenThereIsRoom(t *testing.T, task snapshot.Root, awaited func() uint64, makeRoom func()) box {
	var late *Sandbox
	var err error
	var ended atomic.Bool
	go func() {
		late, err = y.Start(t.Context(), task, Options{Child: true})
		ended.Store(true)
	}()
	eventually(t, "the start waits or ends", func() bool { return ended.Load() || awaited() > 0 })
	tooSoon := ended.Load()
	makeRoom()
	eventually(t, "the start ends", ended.Load)
	check(t, err)
	t.Cleanup(late.Destroy)
	if tooSoon {
		t.Fatal("it started on a host with no room for it")
	}
	return box{late, t}
}

// Two forks fit under the ceiling, and a third does not.
func TestAStartWaitsForRoomForItsSharedMemory(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh(`python3 -Sc 'import mmap, signal
shared = mmap.mmap(-1, 110 << 20)
for _ in range(110): shared.write(b"x" * (1 << 20))
open("/ready", "w"); signal.pause()' &>/dev/null & until [ -e /ready ]; do sleep 0.02; done`)
	task, small := parent.snapshot(), y.another(t, 340<<20, Config{})
	parent.Destroy()
	first, second := small.start(t, task, Options{Child: true}), small.start(t, task, Options{Child: true})
	third := small.startWhenThereIsRoom(t, task, func() uint64 {
		memory, _ := small.AwaitedRoom()
		return memory
	}, first.Destroy)
	for _, b := range []box{second, third} {
		equal(t, b.sh("pgrep -c python3"), "1\n")
	}
}

func TestAForkClaimsTheDiskForTheFilesThatItCopies(t *testing.T) {
	y := newYard(t)
	const free = 20 << 20
	small := y.another(t, 1<<30, Config{AdmitTrial: func(bytes uint64, _ bool) (func(), bool) { return func() {}, bytes < free }})
	for name, c := range map[string]struct {
		script string
		fits   bool
	}{
		"SmallFiles":  {"for n in 3 4 5 6; do eval exec $n'>/file$n'; head -c 6M /dev/urandom >&$n; done", false},
		"DeletedFile": {"exec 3>/file; rm /file; head -c 24M /dev/urandom >&3", false},
		"ClonedFile":  {"exec 3>/file; head -c 24M /dev/urandom >&3", true},
	} {
		t.Run(name, func(t *testing.T) {
			parent := y.create(t, nil)
			parent.sh(c.script + "; sleep 1000 &>/dev/null & until pgrep -fx 'sleep 1000'; do sleep 0.01; done")
			child, err := small.Start(t.Context(), parent.snapshot(), Options{Child: true})
			if err == nil {
				child.Destroy()
			}
			if c.fits {
				check(t, err)
			} else {
				wantKind(t, err, api.Refused)
			}
		})
	}
}
