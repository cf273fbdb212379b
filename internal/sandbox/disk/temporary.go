package disk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Overlayfs copies a file up into one that has no name, and links that in last. Nobody else can see or write it until then, so
// it can be filled with no lock and no stop. Only fanotify tells which file that is. See journal/bugs/fill-holds-siblings.md.

// rememberedThreads bounds a temporaries. Forgetting one only makes its copy slower.
const rememberedThreads = 16 << 10

// temporaries has the file that each thread has last opened in the work directory of any overlay.
type temporaries struct {
	events *os.File // a fanotify group, or nil

	mu     sync.Mutex
	buf    []byte
	latest map[int]unix.FileHandle
}

func newTemporaries() *temporaries {
	t := &temporaries{buf: make([]byte, 16<<10), latest: map[int]unix.FileHandle{}}
	fd, err := unix.FanotifyInit(unix.FAN_REPORT_FID|unix.FAN_REPORT_TID|unix.FAN_UNLIMITED_MARKS|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, 0)
	if err != nil { // the readLog has warned of that
		return t
	}
	t.events = os.NewFile(uintptr(fd), "fanotify")
	go func() {
		events, err := t.events.SyscallConn()
		for ; err == nil; time.Sleep(drainEvery) {
			err = events.Read(t.drain) // until it is closed
		}
	}()
	return t
}

// use calls f with the group's descriptor, if there is one.
func (t *temporaries) use(f func(events uintptr)) {
	if events, err := t.events.SyscallConn(); err == nil {
		_ = events.Control(f) // fails only once it is closed
	}
}

// watch follows the overlay that has just been mounted on u. The mark goes with the directory.
func (t *temporaries) watch(u *upper) {
	t.use(func(events uintptr) {
		// Without it, a large file's first write begins again and takes the way of a file whose attributes are up.
		_ = unix.FanotifyMark(int(events), unix.FAN_MARK_ADD|unix.FAN_MARK_EVICTABLE, unix.FAN_OPEN|unix.FAN_EVENT_ON_CHILD, u.mount, indexDir)
	})
}

// drain takes in all events, and reports whether there were any.
func (t *temporaries) drain(events uintptr) (found bool) {
	// An event is a fanotify_event_metadata, a record's header, the file system's id, and a file_handle.
	const threadAt, handleAt = 20, unix.FAN_EVENT_METADATA_LEN + 4 + 8
	order := binary.NativeEndian
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; ; found = true {
		n, err := unix.Read(int(events), t.buf)
		if err != nil {
			return found
		}
		for rest := t.buf[:n]; len(rest) > 0; rest = rest[order.Uint32(rest):] {
			overflowed := order.Uint32(rest) < handleAt+8
			if overflowed || len(t.latest) == rememberedThreads {
				clear(t.latest)
			}
			if !overflowed {
				size, kind := order.Uint32(rest[handleAt:]), int32(order.Uint32(rest[handleAt+4:]))
				t.latest[int(order.Uint32(rest[threadAt:]))] = unix.NewFileHandle(kind, rest[handleAt+8:][:size])
			}
		}
	}
}

func (t *temporaries) latestOf(thread int) (handle unix.FileHandle, ok bool) {
	t.use(func(events uintptr) { t.drain(events) })
	t.mu.Lock()
	defer t.mu.Unlock()
	handle, ok = t.latest[thread]
	return handle, ok
}

// FillsTemporaries reports whether FillTemporary can work on this machine.
func (p *Pool) FillsTemporaries() bool { return p.temporaries.events != nil }

// HasTemporary reports whether a thread is copying a file up into a new one, which is still empty.
func (d *Disk) HasTemporary(thread int) bool {
	found, err := d.findTemporary(thread)
	if err == nil {
		closeFD(found)
	}
	return err == nil
}

// FillTemporary writes data to the file into which a thread is copying original, a path in lazyfs. The thread must have
// copied nothing, and wait until this returns. After an error its copy must fail. path is where it has the file, if that is known.
func (d *Disk) FillTemporary(ctx context.Context, thread int, path, original string, data snapshot.Blob) error {
	temporary, err := d.openTemporary(thread)
	if err != nil {
		return fmt.Errorf("find the file that is being copied to: %w", err)
	}
	defer temporary.Close()
	return d.cloneOrCopy(ctx, path, temporary, data, func() (int, error) {
		return unix.Open(original, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	})
}

func (d *Disk) openTemporary(thread int) (*os.File, error) {
	found, err := d.findTemporary(thread)
	if err != nil {
		return nil, err
	}
	defer closeFD(found)
	return os.OpenFile(fdPath(found), os.O_WRONLY, 0)
}

// findTemporary returns an O_PATH descriptor.
func (d *Disk) findTemporary(thread int) (int, error) {
	handle, ok := d.pool.temporaries.latestOf(thread)
	if !ok {
		return -1, os.ErrNotExist
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return -1, ErrClosed
	}
	root, err := unix.Openat(d.upper.mount, ".", unix.O_RDONLY|dirFlags, 0)
	if err != nil {
		return -1, err
	}
	defer closeFD(root)
	found, err := unix.OpenByHandleAt(root, handle, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return -1, err
	}
	// A copy that has been finished and deleted differs only in having its origin.
	var st unix.Stat_t
	_, err = unix.Getxattr(fdPath(found), overlayPrefix+"origin", nil)
	if !errors.Is(err, unix.ENODATA) || unix.Fstat(found, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || st.Nlink != 0 || st.Size != 0 {
		closeFD(found)
		return -1, errChanged
	}
	return found, nil
}
