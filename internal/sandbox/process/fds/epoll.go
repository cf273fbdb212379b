package fds

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const epollEventSize = 12

// linkEpolls finds the description behind every watch. Its number proves nothing: the descriptor may have been
// closed or replaced since, or be another process's.
func (c *Capture) linkEpolls() error {
	for _, d := range c.all {
		if epoll := d.file.GetEpoll(); epoll != nil {
			if err := c.linkEpoll(d, epoll); err != nil {
				return d.blame(err)
			}
		}
	}
	return nil
}

func (c *Capture) linkEpoll(d *description, epoll *Epoll) error {
	seen := map[int32]int{}
	for _, line := range d.info.All("tfd") {
		var watch Epoll_Watch
		var pos, ino uint64
		if _, err := fmt.Sscanf(line, "%d events: %x data: %x pos:%d ino:%x", &watch.Number, &watch.Events, &watch.Data, &pos, &ino); err != nil {
			return fmt.Errorf("epoll watch %q: %w", line, err)
		}
		at, found, err := c.find(ino, func(other *description) (int, error) {
			return kcmpWatched(other, d, int(watch.Number), seen[watch.Number])
		})
		if err != nil {
			return err
		}
		if !found {
			return notNow("an epoll watch on a file that no descriptor holds")
		}
		seen[watch.Number]++
		watch.File = c.byInode[ino][at].id
		epoll.Watches = append(epoll.Watches, &watch)
	}
	// Those that are ready come back in this order. The kernel's is that of its own addresses, which differs from run to run.
	slices.SortStableFunc(epoll.Watches, func(a, b *Epoll_Watch) int { return cmp.Compare(a.Number, b.Number) })
	return nil
}

// spent reports whether a watch is a one-shot that has fired. Any other has the two events that cannot be masked.
func (w *Epoll_Watch) spent() bool { return w.Events&(unix.EPOLLERR|unix.EPOLLHUP) == 0 }

// fillEpolls adds the watches. An edge-triggered one on a file that is ready fires once more, as the kernel does
// not show whether it already has.
func (r *Restorer) fillEpolls() {
	for slot, file := range r.files {
		watches := file.GetEpoll().GetWatches()
		if len(watches) == 0 {
			continue
		}
		// A signalfd wakes the epoll for the signals of the process that added it.
		add := func(w *Epoll_Watch, events uint32) {
			if r.file(w.File).GetSignalfd() != 0 {
				r.in(cmp.Or(r.holderOfBoth(ID(slot-r.base), w.File), file.Holder))
			}
			r.control(slot, unix.EPOLL_CTL_ADD, w, events)
		}
		// The only way to spend a one-shot is to let it fire, so those go first.
		spent := 0
		var undo []func()
		for _, w := range watches {
			if w.spent() {
				undo = append(undo, r.makeReady(w.File))
				add(w, w.Events|unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLPRI)
				spent++
			}
		}
		if spent > 0 {
			r.disarm(slot, watches, spent)
		}
		for _, f := range undo {
			f()
		}
		for _, w := range watches {
			if !w.spent() {
				add(w, w.Events)
			}
		}
	}
}

// holderOfBoth returns the first process that has two descriptions open, or zero. The kernel does not show who added a watch.
func (r *Restorer) holderOfBoth(a, b ID) int32 {
	for _, table := range r.state.Tables {
		holds := func(id ID) bool {
			return slices.ContainsFunc(table.Descriptors, func(d *Descriptor) bool { return d.File == id })
		}
		if holds(a) && holds(b) {
			return table.Pid
		}
	}
	return 0
}

// makeReady gives an empty pipe a byte, and a full pipe or socket more room, until undo.
func (r *Restorer) makeReady(id ID) (undo func()) {
	file, back := r.file(id), func(int) error { return nil }
	pipe, isPipe := file.Kind.(*File_Pipe)
	r.borrow(r.FD(id), func(fd int) error {
		switch {
		case ready(fd) != 0:
		case file.GetUnix() != nil || file.GetTcp() != nil:
			old := widen(fd)
			back = func(fd int) error { old.set(fd); return nil }
		case isPipe && file.Flags&unix.O_ACCMODE == unix.O_WRONLY:
			size, _ := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
			back = func(fd int) error { return shrinkPipe(fd, size) }
			return growPipe(fd, size, 2*size)
		case isPipe && (r.state.Pipes[pipe.Pipe].Fifo == nil && !r.state.Pipes[pipe.Pipe].Unlinked || r.hasWriter(pipe.Pipe)):
			// A FIFO that had no writer would remember ours.
			back = takeByte
			return lendByte(fd)
		}
		return nil
	})
	return func() { r.borrow(r.FD(id), back) }
}

func (r *Restorer) hasWriter(pipe uint32) bool {
	return slices.ContainsFunc(r.state.Files, func(f *File) bool {
		end, ok := f.Kind.(*File_Pipe)
		return ok && end.Pipe == pipe && f.Flags&unix.O_ACCMODE != unix.O_RDONLY
	})
}

// lendByte and takeByte take the reading end of a pipe. They splice, which leaves a FIFO's times as they are.
func lendByte(reader int) error {
	writer, err := unix.Open(tracee.Path(os.Getpid(), "fd/"+strconv.Itoa(reader)), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(writer)
	return withPipe(func(ours [2]int) error {
		_, err := unix.Write(ours[1], []byte{0})
		_, failed := unix.Splice(ours[0], nil, writer, nil, 1, unix.SPLICE_F_NONBLOCK)
		return cmp.Or(err, failed)
	})
}

func takeByte(reader int) error {
	return withPipe(func(ours [2]int) error {
		_, err := unix.Splice(reader, nil, ours[1], nil, 1, unix.SPLICE_F_NONBLOCK)
		return err
	})
}

func withPipe(f func([2]int) error) error {
	var ours [2]int
	if err := unix.Pipe2(ours[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return err
	}
	defer closeAll(ours[:])
	return f(ours)
}

// disarm fires the spent one-shots. Those that are not ready are left to wait for nothing but an error.
func (r *Restorer) disarm(epoll int, watches []*Epoll_Watch, spent int) {
	r.call(unix.SYS_EPOLL_WAIT, epoll, r.batch.Out(spent*epollEventSize), spent, 0)
	for _, w := range watches {
		if !w.spent() {
			continue
		}
		var idle bool
		r.borrow(r.FD(w.File), func(fd int) error {
			idle = ready(fd) == 0
			return nil
		})
		if idle {
			r.control(epoll, unix.EPOLL_CTL_MOD, w, w.Events)
		}
	}
}

// control calls epoll_ctl while the watched file has its old number, which is part of the watch's identity.
func (r *Restorer) control(epoll, op int, w *Epoll_Watch, events uint32) {
	event, number := le.AppendUint64(ints(events), w.Data), int(w.Number)
	control := func() {
		call := r.call(unix.SYS_EPOLL_CTL, epoll, op, number, event).Label("epoll watch")
		// The stat of a restored process can be polled, but not the kernel's, which may stand for it now.
		if file := r.file(w.File); file.GetGone() == "stat" || file.inProc() && strings.HasSuffix(string(file.GetPath().Name), "/stat") {
			call.MayFail()
		}
	}
	if number == r.FD(w.File) {
		control()
		return
	}
	aside := r.spare()
	if aside == number {
		defer func(slot int) { r.free = append(r.free, slot) }(aside)
		aside = r.spare()
	}
	if epoll == number {
		epoll = aside
	}
	// The number may be free, in which case setting it aside and putting it back both fail.
	r.call(unix.SYS_DUP3, number, aside, 0).MayFail()
	r.call(unix.SYS_DUP3, r.FD(w.File), number, 0)
	control()
	r.call(unix.SYS_CLOSE, number)
	r.call(unix.SYS_DUP3, aside, number, r.closeOnExec(number)).MayFail()
	r.call(unix.SYS_CLOSE, aside).MayFail()
	r.free = append(r.free, aside)
}

// closeOnExec gives the flag for a number in the shared table: init's own descriptors must not reach commands.
func (r *Restorer) closeOnExec(number int) int {
	if number <= r.base {
		return unix.O_CLOEXEC
	}
	return 0
}
