package disk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A sandbox that has installed and tried its tools has read them from its upper layer, of which lazyfs knows nothing.
// Its children will read the same files, cold. So a pool has the kernel tell it which files are closed in its upper
// layers. All of this is advice.
const (
	// The kernel keeps 16,384 events for us, and drops the rest: no sandbox can make us do more than that in drainEvery.
	drainEvery = 250 * time.Millisecond
	// A pool remembers the latest rememberedFiles, and at most as many again.
	rememberedFiles = 128 << 10
	// readBytes is how much of the small files that a sandbox has read last is taken to be usual, and largeBytes how much of the others.
	readBytes, largeBytes = 32 << 20, 64 << 20
)

// A handle tells a file from those of all other upper layers, since ext4 draws generations at random.
// Nothing else in an event does: the layers are copies of one image.
type handle struct{ ino, generation uint32 }

func handleOf(fd int, st *unix.Stat_t) handle {
	const getVersion = 0x80087601 // FS_IOC_GETVERSION
	generation, _ := unix.IoctlGetUint32(fd, getVersion)
	return handle{uint32(st.Ino), generation}
}

// A use is what has last been done with a file.
type use struct {
	writer int32
	read   uint32 // how many reads of any file had been seen by then; zero if it has not been read since it was written
}

// A readLog follows the files of a pool's upper layers.
type readLog struct {
	mu         sync.Mutex
	events     int // a fanotify group, or -1
	timer      *time.Timer
	buf        []byte
	reads      uint32
	now, older map[handle]use
}

func newReadLog() *readLog {
	l := &readLog{buf: make([]byte, 32<<10), now: map[handle]use{}}
	var err error
	if l.events, err = unix.FanotifyInit(unix.FAN_REPORT_FID|unix.FAN_UNLIMITED_MARKS|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, 0); err != nil {
		slog.Warn("disk: cannot follow what sandboxes read, so their children will start slower", "err", fmt.Errorf("fanotify: %w", err))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timer = time.AfterFunc(drainEvery, l.drain)
	return l
}

// watch follows u until it is unmounted.
func (l *readLog) watch(u *upper) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = unix.FanotifyMark(l.events, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_CLOSE, u.mount, ".")
}

func (l *readLog) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.events >= 0 {
		closeFD(l.events)
	}
	l.events = -1
}

func (l *readLog) drain() {
	// An event is a fanotify_event_metadata, a record's header, the file system's id, and a file_handle.
	const maskAt, pidAt, handleAt, queued = 8, 20, unix.FAN_EVENT_METADATA_LEN + 4 + 8 + 8, 16384
	order := binary.NativeEndian
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.events < 0 {
		return
	}
	defer l.timer.Reset(drainEvery)
	for seen, self := 0, int32(os.Getpid()); seen < queued; {
		n, err := unix.Read(l.events, l.buf)
		if err != nil {
			return
		}
		for rest := l.buf[:n]; len(rest) > 0; seen++ {
			length, mask, pid := order.Uint32(rest), order.Uint64(rest[maskAt:]), int32(order.Uint32(rest[pidAt:]))
			if length >= handleAt+8 && pid != self { // a capture reads everything
				l.noteLocked(handle{order.Uint32(rest[handleAt:]), order.Uint32(rest[handleAt+4:])}, pid, mask)
			}
			rest = rest[length:]
		}
	}
}

func (l *readLog) noteLocked(h handle, pid int32, mask uint64) {
	u := l.findLocked(h)
	if mask&unix.FAN_CLOSE_WRITE != 0 {
		u = use{writer: pid}
	} else if pid != u.writer { // installers read back all that they write
		l.reads++
		u.read = l.reads
	}
	if len(l.now) >= rememberedFiles {
		l.now, l.older = map[handle]use{}, l.now
	}
	l.now[h] = u
}

func (l *readLog) findLocked(h handle) use { return cmp.Or(l.now[h], l.older[h]) }

// lastRead orders files by when they were last read. It is zero for one that has not been.
func (l *readLog) lastRead(h handle) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.findLocked(h).read
}

// Reread returns the files of the last Capture that were written on this disk, and lately read by another program.
func (d *Disk) Reread() snapshot.FileSet {
	d.capturing.Lock()
	root := d.last.root
	d.capturing.Unlock()
	if root == nil {
		return nil
	}
	d.pool.reads.drain()
	type read struct {
		when  uint32
		dir   string
		entry *snapshot.Entry
	}
	var reads []read
	var visit func(dir string, state *dirState, depth int)
	visit = func(dir string, state *dirState, depth int) {
		for _, ch := range state.children {
			if ch.dir != nil && depth < shallowDepth {
				visit(path.Join(dir, ch.name), ch.dir, depth+1)
			} else if ch.file != nil && lazyfs.MayBeUsual(&ch.file.entry) {
				if when := d.pool.reads.lastRead(ch.file.handle); when > 0 {
					reads = append(reads, read{when, dir, &ch.file.entry})
				}
			}
		}
	}
	visit("", root, 0)
	slices.SortFunc(reads, func(a, b read) int { return cmp.Compare(b.when, a.when) })
	set, small, large := snapshot.FileSet{}, int64(readBytes), int64(largeBytes)
	for _, r := range reads {
		room := &large
		if lazyfs.IsSmall(r.entry) {
			room = &small
		}
		if *room -= max(r.entry.Data.Size(), snapshot.PageSize); *room >= 0 {
			set.Add(r.dir, r.entry.Ino)
		}
	}
	return set
}
