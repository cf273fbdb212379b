package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// A family is the forks of one snapshot, on a host that counts its trials.
type family struct {
	t      *testing.T
	fork   func() box
	trials *atomic.Int32
}

func (y *yard) family(t *testing.T, spec *api.Spec, program string) family {
	trials := new(atomic.Int32)
	host := y.another(t, 2<<30, Config{AdmitTrial: func(uint64, bool) (func(), bool) {
		trials.Add(1)
		return func() {}, true
	}})
	parent := host.create(t, spec)
	parent.sh("mkdir -p /data/deep; head -c 16K /dev/urandom | tee /data/deep/mapped /data/held >/data/log")
	parent.serve(program)
	root := parent.snapshot()
	parent.Destroy()
	return family{t, func() box { return host.start(t, root, Options{Spec: spec, Child: true}) }, trials}
}

// pause reports whether the capture was tried.
func (f family) pause(b box) (tried bool, err error) {
	before := f.trials.Load()
	c, err := b.Stop(f.t.Context())
	if err == nil {
		c.Release()
		b.Destroy()
	}
	return f.trials.Load() > before, err
}

// settled returns a fork that has answered a question, and is waiting for the next.
func (f family) settled(question string) box {
	b := f.fork()
	b.ask(question)
	eventually(f.t, "it waits", func() bool {
		idle, _, err := b.current().processes.Idle()
		return idle && err == nil
	})
	return b
}

// learn pauses healthy forks until one has a known shape.
func (f family) learn() {
	f.t.Helper()
	for range 4 {
		tried, err := f.pause(f.settled("0"))
		if check(f.t, err); !tried {
			return
		}
	}
	f.t.Fatal("no two siblings had one shape")
}

const holdsFiles = `
import ctypes, mmap, os, subprocess
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [ctypes.c_void_p, ctypes.c_size_t] + 3 * [ctypes.c_int] + [ctypes.c_long]
def map_at(address, path, mode, protection, flags):
    fd = os.open(path, mode)
    address = libc.mmap(address, 16 << 10, protection, flags | (0x10 if address else 0), fd, 0)
    os.close(fd)
    return address
private = map_at(None, "/data/deep/mapped", os.O_RDONLY, 3, mmap.MAP_PRIVATE)
ctypes.memset(private + (12 << 10), 1, 1)
shared = map_at(None, "/data/held", os.O_RDONLY, 1, mmap.MAP_SHARED)
held, log, proc = open("/data/held"), open("/data/log", "ab", 0), open("/proc/version")
heap = bytearray(os.urandom(4 << 20))
`

func TestShapes(t *testing.T) {
	y := newYard(t)
	t.Run("AreSharedBySiblingsThatHaveWrittenOtherPagesAndFiles", func(t *testing.T) {
		f := y.family(t, nil, holdsFiles)
		const siblings = 12
		var tries int
		for i := range siblings {
			b := f.settled(fmt.Sprintf("heap.__setitem__(%d << 16, 1), log.write(b'x' * %[1]d)", i))
			b.sh(fmt.Sprintf("echo >/data/new%d", i))
			tried, err := f.pause(b)
			if check(t, err); tried {
				tries++
			}
		}
		if tries == 0 || tries > siblings/3 {
			t.Errorf("%d of %d siblings were tried", tries, siblings)
		}
	})
	// Only the host can make these changes. The saved processes are then just like a healthy sibling's.
	t.Run("CoverTheFilesThatARestoreOpens", func(t *testing.T) {
		f := y.family(t, nil, holdsFiles)
		f.learn()
		for what, change := range map[string]func(root int) error{
			"a missing file": func(root int) error { return unix.Unlinkat(root, "data/log", 0) },
			"a directory in a file's place": func(root int) error {
				return errors.Join(unix.Unlinkat(root, "data/log", 0), unix.Mkdirat(root, "data/log", 0o644))
			},
			"a link on the way": func(root int) error {
				return errors.Join(unix.Renameat(root, "data/deep", root, "data/moved"), unix.Symlinkat("moved", root, "data/deep"))
			},
			"a mapped file that ends before a written page": func(root int) error {
				fd, err := unix.Openat(root, "data/deep/mapped", unix.O_WRONLY, 0)
				return errors.Join(err, unix.Ftruncate(fd, 9<<10), unix.Close(fd))
			},
			"a file in a mount point's place": func(root int) error {
				return errors.Join(unix.Unlinkat(root, "sys", unix.AT_REMOVEDIR), unix.Mknodat(root, "sys", unix.S_IFREG|0o555, 0))
			},
		} {
			b := f.settled("0")
			check(t, b.Park(t.Context()))
			check(t, change(int(b.Disks.root.Fd())))
			// A write beyond a file's end fails as a bad disk would, so that capture goes ahead as untried.
			if tried, err := f.pause(b); !tried || !strings.Contains(what, "ends before") && api.KindOf(err) != api.Uncapturable {
				t.Errorf("with %s, tried: %v, error: %v", what, tried, err)
			}
			b.Destroy()
		}
	})
	// Each of these once made a save that did not restore. With that bug put back, its pause is refused here.
	t.Run("DifferWhereRestoresHaveFailed", func(t *testing.T) {
		f := y.family(t, &api.Spec{Limits: &api.Limits{Processes: 64}}, holdsFiles)
		f.learn()
		for bug, prepare := range map[string]func() box{
			"DSK-1": func() box {
				b := f.settled("0")
				b.snapshot()
				b.ask(`map_at(shared, "/data/log", os.O_RDWR, 3, mmap.MAP_SHARED)`)
				return b
			},
			"DSK-3": func() box {
				return f.settled(`libc.linkat(-100, b"/proc/self/fd/%d" % os.open("/data", os.O_TMPFILE | os.O_RDWR), -100, b"/data/out", 0x400)`)
			},
			"ST-3": func() box {
				return f.settled(`[subprocess.run("sleep 1000 &", shell=True, start_new_session=True).returncode for _ in range(40)]`)
			},
		} {
			b := prepare()
			if tried, err := f.pause(b); !tried || err != nil {
				t.Errorf("%s: tried: %v, error: %v", bug, tried, err)
			}
			b.Destroy()
		}
	})
	t.Run("LeaveOutWhatComesNearALimit", func(t *testing.T) {
		f := y.family(t, &api.Spec{Limits: &api.Limits{DiskMb: 64}}, holdsFiles)
		f.learn()
		for range 2 {
			tried, err := f.pause(f.settled("log.write(b'x' * (20 << 20))"))
			check(t, err)
			equal(t, tried, true)
		}
	})
}

func TestKnownShapesAreRechecked(t *testing.T) {
	rt := new(Runtime)
	tries := func(captures int, outcome error) (count int) {
		for range captures {
			_ = rt.shapes.once(context.Background(), shape{1}, 0, false, func() error { count++; return outcome })
		}
		return count
	}
	refusal := api.Errorf(api.Incompatible, "it does not restore")
	equal(t, tries(3, refusal), 3)
	equal(t, tries(3, errNoRoom), 3)
	equal(t, tries(1+3*recheckEvery, errRebuilt), 1+3)
	equal(t, tries(recheckEvery, errSilent), 1)
	equal(t, rt.ShapeProblem(), "")

	equal(t, tries(recheckEvery, refusal), 1)
	equal(t, strings.Contains(rt.ShapeProblem(), "tries every capture"), true)
	equal(t, tries(5, errRebuilt), 5)
}
