package fds

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// System V shared memory, semaphores and message queues. They belong to the IPC namespace and not to a process, so
// the daemon enters that to read and make them.

// An ipcKind has the calls and commands of one of the three.
type ipcKind struct {
	name            string
	get, control    uintptr
	info, statIndex int
}

var (
	ipcMemory    = ipcKind{"shm", unix.SYS_SHMGET, unix.SYS_SHMCTL, 14, 15}
	ipcSemaphore = ipcKind{"sem", unix.SYS_SEMGET, unix.SYS_SEMCTL, 19, 20}
	ipcMessages  = ipcKind{"msg", unix.SYS_MSGGET, unix.SYS_MSGCTL, 12, 13}
)

const (
	// Offsets in the structures that IPC_STAT fills.
	ipcUID, ipcGID, ipcMode      = 4, 8, 20
	segmentSize, semaphoreCount  = 48, 80
	queueMessages, queueCapacity = 80, 88
	lastOperation                = 48
	ipcStatSize                  = 128

	getAllValues, setAllValues = 13, 17
	copyMessage                = 0o40000 // MSG_COPY
	segmentRemoved             = 0o1000  // SHM_DEST
)

// eachIPC calls f with every object of a kind, and what IPC_STAT says of it.
func (c *Capture) eachIPC(kind ipcKind, f func(o *IPCObject, stat []byte) error) error {
	stat := make([]byte, ipcStatSize)
	last, err := ipcControl(kind.control, 0, kind.info, stat)
	if err != nil {
		return fmt.Errorf("listing System V %s: %w", kind.name, err)
	}
	for index := 0; index <= last; index++ {
		id, err := ipcControl(kind.control, index, kind.statIndex, stat)
		if err != nil {
			continue // unused
		}
		o := &IPCObject{Id: int32(id), Key: int32(le.Uint32(stat)), Mode: le.Uint32(stat[ipcMode:]) & 0o777}
		o.Uid, o.Gid = c.ids.inner(le.Uint32(stat[ipcUID:]), le.Uint32(stat[ipcGID:]))
		if err := f(o, stat); err != nil {
			return fmt.Errorf("System V %s %d: %w", kind.name, id, err) //nolint:staticcheck // a proper name
		}
	}
	return nil
}

func (c *Capture) captureIPC() error {
	if c.segments != nil {
		return nil
	}
	c.segments = map[int32]uint32{}
	const maxSegments = 256 << 30
	var attached [][]byte
	room := uint64(maxSegments)
	defer func() {
		for _, memory := range attached {
			_ = unix.SysvShmDetach(memory)
		}
	}()
	err := inNamespace(c.sandbox.InitPID, "ipc", func() error {
		return cmp.Or(c.eachIPC(ipcSemaphore, c.captureSemaphores), c.eachIPC(ipcMessages, c.captureQueue),
			c.eachIPC(ipcMemory, func(o *IPCObject, stat []byte) error {
				// Empty segments cost the sandbox nothing, and could fill our address space.
				if size := le.Uint64(stat[segmentSize:]); size > room {
					return refuse("more than %d GiB of System V segments", maxSegments>>30)
				}
				memory, err := unix.SysvShmAttach(int(o.Id), 0, unix.SHM_RDONLY)
				if err != nil {
					return err
				}
				room -= uint64(len(memory))
				attached, c.segments[o.Id] = append(attached, memory), uint32(len(c.state.Segments))
				c.state.Segments = append(c.state.Segments,
					&Segment{Object: o, Size: le.Uint64(stat[segmentSize:]), Removed: le.Uint32(stat[ipcMode:])&segmentRemoved != 0})
				return nil
			}))
	})
	for i := 0; err == nil && i < len(attached); i++ {
		// Through its file, since reading the memory would fill the holes.
		segment, start := c.state.Segments[i], address(attached[i])
		m := tracee.Mapping{Range: tracee.Range{Start: start, End: start + wholePages(segment.Size)}}
		segment.Blob, err = c.saveFile(tracee.Path(os.Getpid(), m.MapFile()), int64(segment.Size))
	}
	return err
}

func wholePages(size uint64) uint64 { return (size + tracee.PageSize - 1) &^ (tracee.PageSize - 1) }

func (c *Capture) nameSegment(file *File, id int32) error {
	if err := c.captureIPC(); err != nil {
		return err
	}
	index, ok := c.segments[id]
	if !ok {
		return refuse("shared memory of another IPC namespace")
	}
	file.Kind = &File_Segment{index}
	return nil
}

func (c *Capture) captureQueue(o *IPCObject, stat []byte) error {
	const longest = 8192 // msgmax, which a sandbox cannot raise
	queue := &MessageQueue{Object: o, Capacity: le.Uint64(stat[queueCapacity:])}
	c.state.MessageQueues = append(c.state.MessageQueues, queue)
	buf := make([]byte, 8+longest)
	for i := range int(le.Uint64(stat[queueMessages:])) {
		n, err := ipcMessage(unix.SYS_MSGRCV, int(o.Id), buf, i, copyMessage|unix.IPC_NOWAIT)
		if err := cmp.Or(err, c.spend(64+n)); err != nil {
			return err
		}
		queue.Messages = append(queue.Messages, append([]byte(nil), buf[:8+n]...))
	}
	return nil
}

// makeIPC makes an object with its old id. The thread must be in the namespace.
func (r *Restorer) makeIPC(kind ipcKind, o *IPCObject, size, capacity uint64) error {
	if err := os.WriteFile("/proc/sys/kernel/"+kind.name+"_next_id", []byte(strconv.Itoa(int(o.GetId()))), 0); err != nil {
		return err
	}
	flags := uintptr(unix.IPC_CREAT | unix.IPC_EXCL | o.GetMode()&0o777)
	if kind == ipcMemory {
		flags |= 0o10000 // SHM_NORESERVE: it may have had that, and be larger than memory
	}
	args := [2]uintptr{uintptr(size), flags}
	if kind == ipcMessages {
		args[0] = flags
	}
	id, err := result(unix.Syscall(kind.get, uintptr(o.GetKey()), args[0], args[1]))
	if err != nil || id != int(o.GetId()) {
		return fmt.Errorf("making System V %s %d gave %d: %w", kind.name, o.GetId(), id, cmp.Or(err, ErrInvalid))
	}
	return r.setIPC(kind, o, capacity)
}

func (r *Restorer) setIPC(kind ipcKind, o *IPCObject, capacity uint64) error {
	stat := make([]byte, ipcStatSize)
	uid, gid := r.ids.outer(o.GetUid(), o.GetGid())
	copy(stat[ipcUID:], ints(uid, gid, 0, 0, o.GetMode()&0o777))
	le.PutUint64(stat[queueCapacity:], capacity)
	_, err := ipcControl(kind.control, int(o.GetId()), unix.IPC_SET, stat)
	return err
}

func (r *Restorer) restoreIPC() {
	if len(r.state.Segments)+len(r.state.Semaphores)+len(r.state.MessageQueues) == 0 {
		return
	}
	r.inIPC(func() (err error) {
		for _, segment := range r.state.Segments {
			err = errors.Join(err, r.makeIPC(ipcMemory, segment.Object, segment.Size, 0))
		}
		for _, set := range r.state.Semaphores {
			if err = errors.Join(err, r.makeIPC(ipcSemaphore, set.Object, uint64(len(set.Values)/2), 0)); err == nil {
				_, err = ipcControl(unix.SYS_SEMCTL, int(set.Object.GetId()), setAllValues, set.Values)
			}
		}
		for _, queue := range r.state.MessageQueues {
			const largest = 16384 // msgmnb, which a sandbox cannot raise. Its own limit may be below the contents.
			err = errors.Join(err, r.makeIPC(ipcMessages, queue.Object, 0, max(queue.Capacity, largest)))
			for i := 0; err == nil && i < len(queue.Messages); i++ {
				_, err = ipcMessage(unix.SYS_MSGSND, int(queue.Object.GetId()), queue.Messages[i], unix.IPC_NOWAIT, 0)
			}
			err = errors.Join(err, r.setIPC(ipcMessages, queue.Object, queue.Capacity))
		}
		return err
	})
	for _, set := range r.state.Semaphores {
		r.useSemaphores(set)
	}
	for _, segment := range r.state.Segments {
		r.fillSegment(segment)
		if segment.Removed {
			// Not before it is attached, or it would go at once.
			r.last = append(r.last, func() {
				r.in(1)
				r.call(unix.SYS_SHMCTL, segment.Object.GetId(), unix.IPC_RMID, nil)
			})
		}
	}
}

func (r *Restorer) inIPC(f func() error) {
	r.do(func() error { return inNamespace(r.initPID, "ipc", f) })
}

// fillSegment writes through init's memory, so that the pages are charged to the sandbox.
func (r *Restorer) fillSegment(segment *Segment) {
	extents := r.extents(segment.Blob)
	if len(extents) == 0 {
		return
	}
	r.in(1)
	attached := r.call(unix.SYS_SHMAT, segment.Object.GetId(), 0, 0)
	r.do(func() error {
		if uint64(r.blobs[segment.Blob-1].Size()) > segment.Size {
			return fmt.Errorf("%w: a segment is smaller than its contents", ErrInvalid)
		}
		copier := snapshot.NewCopier(r.ctx, r.reader)
		copier.Add(r.blobs[segment.Blob-1], extents, func(p []byte, offset int64) error {
			return tracee.WriteMemory(r.initPID, attached.Result()+uint64(offset), p)
		})
		return copier.Wait()
	})
	r.call(unix.SYS_SHMDT, attached.Result())
}

// An attachment is a mapping of a segment, or of a piece of one.
type attachment struct {
	batch                *tracee.Batch
	file                 ID
	addr, length, offset uint64
}

// attach maps a piece by moving it out of a larger mapping, as shmat can map only the whole. shmdt detaches only what has
// come of one shmat, so a piece that follows another is taken from a duplicate of that.
func (r *Restorer) attach(a attachment, segment *Segment, prot int) {
	const elsewhere = 0x2bad_0000_0000                                          // far from where the kernel puts anything
	const moveThere, replace = unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED, 0o40000 // SHM_REMAP
	b, last, flags, size := a.batch, r.attached, 0, wholePages(segment.Size)
	if r.attached = a; r.file(a.file).Flags == unix.O_RDONLY {
		flags = unix.SHM_RDONLY
	}
	defer b.Call(unix.SYS_MPROTECT, a.addr, a.length, prot)
	switch {
	case a.offset == 0 && a.length == size:
		b.Call(unix.SYS_SHMAT, segment.Object.GetId(), a.addr, flags|replace).Label("attaching shared memory")
		return
	case last.batch == b && last.file == a.file && last.offset < a.offset && last.addr-last.offset == a.addr-a.offset:
		b.Call(unix.SYS_MREMAP, last.addr, 0, size-last.offset, moveThere, elsewhere+last.offset).Label("attaching shared memory")
	default:
		b.Call(unix.SYS_SHMAT, segment.Object.GetId(), elsewhere, flags).Label("attaching shared memory")
	}
	b.Call(unix.SYS_MREMAP, elsewhere+a.offset, a.length, a.length, moveThere, a.addr)
	b.Call(unix.SYS_MUNMAP, elsewhere, size)
}
