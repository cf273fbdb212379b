package process

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// ServeCure answers a seccomp listener until its filter has no users, and then closes it.
//
// Restored memory is mapped from blobs, where discarding a page would bring back old bytes instead of zeros, and
// growing a mapping would expose its neighbours. So the filter must report mremap, and madvise with MADV_DONTNEED,
// MADV_DONTNEED_LOCKED, MADV_FREE or MADV_WIPEONFORK. If such a call touches a blob, we first make that memory
// what it stands for. The filter must have SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, so that a caller stays put meanwhile.
//
// It also answers the calls that report the size of the machine; see Machine.
//
// This is no security check. A program that outruns it can see only its own old memory.
func ServeCure(listener int) {
	const receivers = 4 // looking at a mapping may have to wait for its process
	_ = unix.IoctlSetInt(listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	var serving sync.WaitGroup
	for range receivers {
		serving.Go(func() { receiveNotices(listener, &serving) })
	}
	serving.Wait()
	_ = unix.Close(listener)
}

// A notice is a struct seccomp_notif, and where to answer it.
type notice struct {
	id       uint64
	tid, _   uint32
	nr, _    uint32
	ip       uint64
	args     [6]uint64
	listener int
	// zeros says that the call will do nothing to the memory concerned but zero it.
	zeros bool
}

func receiveNotices(listener int, serving *sync.WaitGroup) {
	for {
		n := &notice{listener: listener}
		if _, err := ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, n); err != nil {
			state := []unix.PollFd{{Fd: int32(listener)}}
			if _, _ = unix.Poll(state, 0); state[0].Revents&(unix.POLLHUP|unix.POLLNVAL) != 0 {
				return
			}
			continue
		}
		namespace, _ := namespaceOf(int(n.tid))
		found, ok := sandboxes.Load(namespace)
		if !ok {
			n.proceed()
			continue
		}
		s := found.(*Sandbox)
		if n.asksOfMachine() {
			serving.Go(func() { s.answerForMachine(n) }) // the caller's page may have to be fetched
		} else if affected, err := s.affected(n); err != nil {
			n.fail(unix.ENOMEM)
		} else if affected == nil {
			n.proceed()
		} else {
			serving.Go(func() { s.cure(n, affected) })
		}
	}
}

func (n *notice) reply(value uint64, errno unix.Errno, flags uint32) {
	response := struct {
		id, value uint64
		errno     int32
		flags     uint32
	}{id: n.id, value: value, errno: -int32(errno), flags: flags}
	_, _ = ioctl(n.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &response) // fails only if the thread was killed
}

func (n *notice) proceed()              { n.reply(0, 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE) }
func (n *notice) fail(errno unix.Errno) { n.reply(0, errno, 0) }
func (n *notice) succeed(value uint64)  { n.reply(value, 0, 0) }

// restart has the thread make its call again. It must have been interrupted, or it would see this as an error.
func (n *notice) restart() { n.fail(513) }

func roundUp(size uint64) uint64 { return (size + pageSize - 1) &^ (pageSize - 1) }

func (n *notice) span() span { return span{Start: n.args[0], End: n.args[0] + roundUp(n.args[1])} }

func (n *notice) discards() bool {
	return n.nr == unix.SYS_MADVISE && int32(n.args[2]) != unix.MADV_WIPEONFORK
}

// A part is memory that must be converted before a call. It stands for a segment, or else for anonymous memory.
type part struct {
	tracee.Mapping
	segment *segment
}

func (s *Sandbox) affected(n *notice) (parts []part, err error) {
	s.mu.Lock()
	files, tracked := s.files, len(s.trackers) > 0
	s.mu.Unlock()
	limits, remaps := n.span(), n.nr == unix.SYS_MREMAP
	shrinks := remaps && roundUp(n.args[2]) <= limits.Size() && n.args[3]&^unix.MREMAP_MAYMOVE == 0
	if limits.Start%pageSize != 0 || limits.End <= limits.Start || shrinks || len(files) == 0 && (!remaps || !tracked) {
		return nil, nil
	}
	maps, err := tracee.Open(int(n.tid), "maps", unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(maps)
	var all []tracee.Mapping
	for at := limits.Start; at < limits.End; {
		m, err := queryMapping(maps, at)
		if errors.Is(err, unix.ENOENT) || err == nil && m.Start >= limits.End {
			break
		} else if err != nil {
			return nil, err
		}
		m.Range, at = span{Start: max(m.Start, at), End: min(m.End, limits.End)}, m.End
		if all = append(all, m); isBlob(files, m) {
			for _, piece := range s.splitAtSegments(m) {
				parts = append(parts, part{piece, s.segmentOf(piece)})
			}
		}
	}
	if !remaps || len(all) < 2 {
		return parts, nil
	}
	// mremap needs one mapping, and restoring, curing and tracking all split what the program made as one.
	whole := part{Mapping: all[0]}
	if i := slices.IndexFunc(parts, isSegment); i >= 0 {
		if whole.segment = parts[i].segment; limits.Start < whole.segment.Start || limits.End > whole.segment.End {
			return parts, nil
		}
	}
	for _, m := range all {
		if m.Start > whole.End || m.Prot != whole.Prot || m.Shared || isAnonymous(&m) == isSegment(whole) && !isBlob(files, m) {
			return parts, nil
		}
		whole.End = m.End
	}
	return []part{whole}, nil
}

func isSegment(p part) bool { return p.segment != nil }

func isBlob(files map[fileID]snapshot.Excerpt, m tracee.Mapping) bool {
	_, ok := files[fileID{m.Dev, m.Inode}]
	return ok
}

// maxZeroed is the largest discard that is answered by writing zeros. That frees nothing, but adds no mappings.
const maxZeroed = 64 << 10

// maxCopied is the most that a cure reads or writes page by page, while no capture can begin. Address space costs
// a program nothing, and one that moves memory has a slower way to fall back on.
const maxCopied = 16 << 30

func (s *Sandbox) cure(n *notice, parts []part) {
	n.zeros = n.discards() && !slices.ContainsFunc(parts, isSegment) && !isLocked(int(n.tid), n.span())
	if !n.zeros && parts[len(parts)-1].End-parts[0].Start > maxCopied {
		n.fail(unix.ENOMEM)
		return
	}
	whole := len(parts) == 1 && parts[0].Range == n.span()
	if n.zeros && whole && n.span().Size() <= maxZeroed && parts[0].Prot&unix.PROT_WRITE != 0 {
		n.fail(writeZeros(n, n.span()))
		return
	}
	done, ok := s.enterUnstalled(int(n.tid), n.restart)
	if !ok {
		return
	}
	defer done()
	st := newStopper(s)
	defer st.resume()
	_ = st.tracer.Do(func() error {
		t, err := st.interrupt(int(n.tid))
		if err != nil {
			s.cureTraced(n)
			return nil
		}
		n.restart()
		ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
		defer cancel()
		if err := st.convert(ctx, n, t); err != nil && !errors.Is(err, tracee.ErrGone) && !errors.Is(err, unix.ESRCH) && !errors.Is(err, errUnsettled) {
			slog.Warn("cannot convert restored memory", "thread", n.tid, "error", err)
			if t.Stopped() && t.Regs.Rax == restartAlways {
				t.Regs.Rax = ^uint64(unix.ENOMEM) + 1
			}
		}
		return nil
	})
}

func writeZeros(n *notice, where span) unix.Errno {
	zeros := make([]byte, min(where.Size(), bufferSize))
	for part := range (pages{where}).batches(bufferSize, 1) {
		if tracee.WriteMemory(int(n.tid), part[0].Start, zeros[:part[0].Size()]) != nil {
			return unix.ENOMEM
		}
	}
	return 0
}

// cureTraced does what can be done for a thread that a debugger in the sandbox is tracing. Programs that move
// memory have a slower way to fall back on.
func (s *Sandbox) cureTraced(n *notice) {
	if !n.zeros || n.span().Size() > maxCopied {
		n.fail(unix.ENOMEM)
		return
	}
	maps, err := tracee.ReadMaps(int(n.tid))
	s.mu.Lock()
	files := s.files
	s.mu.Unlock()
	var errno unix.Errno
	if err != nil {
		errno = unix.ENOMEM
	}
	for _, m := range maps {
		for _, part := range (pages{m.Range}).within(n.span()) {
			if isAnonymous(&m) || isBlob(files, m) {
				errno = max(errno, writeZeros(n, part))
			}
		}
	}
	n.fail(errno)
}
