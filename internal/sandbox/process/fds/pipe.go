package fds

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// capturePipe captures one end of a pipe, and the pipe if it is the first. A FIFO has a link that is a path.
func (c *Capture) capturePipe(d *description, link string) error {
	return d.borrow(func(fd int) error {
		var st unix.Stat_t
		if err := unix.Fstat(fd, &st); err != nil {
			return err
		}
		key := inode{st.Dev, st.Ino}
		index, known := c.pipes[key]
		if !known {
			pipe, err := c.describePipe(d, fd, link, &st)
			if err != nil {
				return err
			}
			index = uint32(len(c.state.Pipes))
			c.pipes[key], c.state.Pipes = index, append(c.state.Pipes, pipe)
		}
		d.file.Kind = &File_Pipe{index}
		pipe := c.state.Pipes[index]
		if d.file.Flags&unix.O_ACCMODE != unix.O_RDONLY {
			pipe.Packets = pipe.Packets || d.file.Flags&unix.O_DIRECT != 0
		} else if pipe.Fifo != nil || pipe.Unlinked {
			d.file.AwaitsWriter = ready(fd)&unix.POLLHUP == 0
			pipe.HungUp = pipe.HungUp || !d.file.AwaitsWriter
		}
		return nil
	})
}

func (c *Capture) describePipe(d *description, fd int, link string, st *unix.Stat_t) (*Pipe, error) {
	capacity, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
	if err != nil {
		return nil, err
	}
	pipe := &Pipe{Capacity: uint32(capacity), Attributes: c.attributes(st)}
	if strings.HasSuffix(link, deleted) {
		if link, err = c.otherName(d.path(), link, st); err != nil {
			return nil, err
		}
		pipe.Unlinked = link == ""
	}
	if link != "" {
		pipe.Fifo = []byte(link)
	}
	size, err := ioctlInt(fd, unix.TIOCINQ)
	if err != nil || size == 0 {
		return pipe, err
	}
	if err := c.spend(size); err != nil {
		return nil, err
	}
	if d.file.Flags&unix.O_ACCMODE == unix.O_WRONLY {
		if fd, err = unix.Open(d.path(), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
			return nil, fmt.Errorf("opening the other end: %w", err)
		}
		defer unix.Close(fd)
	}
	if pipe.Data, pipe.Packets, err = peekPipe(fd, capacity, size); err != nil {
		return nil, fmt.Errorf("copying a pipe's contents: %w", err)
	}
	return pipe, nil
}

// peekPipe returns the contents of a pipe, cut where a read would stop.
func peekPipe(fd, capacity, size int) (pieces [][]byte, packets bool, err error) {
	var ours [2]int
	if err := unix.Pipe2(ours[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, false, err
	}
	defer closeAll(ours[:])
	// A restore needs that many slots.
	if _, err := unix.FcntlInt(uintptr(ours[1]), unix.F_SETPIPE_SZ, max(capacity, (size+splicedSlot-1)/splicedSlot*tracee.PageSize)); errors.Is(err, unix.EPERM) {
		return nil, false, notNow("a pipe that holds %d bytes, more than this host could put back", size)
	} else if err != nil {
		return nil, false, err
	}
	if _, err := unix.Tee(fd, ours[1], size, unix.SPLICE_F_NONBLOCK); err != nil {
		return nil, false, err
	}
	for buf := make([]byte, size); len(buf) > 0; {
		n, err := unix.Read(ours[0], buf)
		if err != nil {
			return nil, false, err
		}
		pieces, buf = append(pieces, buf[:n]), buf[n:]
	}
	if len(pieces) > 1 || size > tracee.PageSize {
		return pieces, len(pieces) > 1, nil
	}
	// A lone packet shows only in that a short read discards its rest.
	if _, err := unix.Tee(fd, ours[1], size, unix.SPLICE_F_NONBLOCK); err != nil {
		return nil, false, err
	}
	_, err = unix.Read(ours[0], []byte{0})
	left, _ := ioctlInt(ours[0], unix.TIOCINQ)
	return pieces, left < size-1, err
}

func (r *Restorer) openPipes() {
	ends := make([][]ID, len(r.state.Pipes))
	for i, file := range r.state.Files {
		if kind, ok := file.Kind.(*File_Pipe); ok {
			ends[kind.Pipe] = append(ends[kind.Pipe], ID(i+1))
		}
	}
	for i, pipe := range r.state.Pipes {
		r.in(1)
		switch {
		case pipe.Fifo != nil:
			r.openFIFO(pipe, unix.AT_FDCWD, string(pipe.Fifo), ends[i])
		case pipe.Unlinked:
			dir := r.openTmpfs()
			r.call(unix.SYS_MKNODAT, dir, "fifo", unix.S_IFIFO|0o600, 0)
			r.openFIFO(pipe, dir, "fifo", ends[i])
			r.call(unix.SYS_UNLINKAT, dir, "fifo", 0)
			r.release(dir)
		default:
			r.openPipe(pipe, ends[i])
		}
	}
}

func (r *Restorer) openPipe(pipe *Pipe, ends []ID) {
	made := r.batch.Out(8)
	r.call(unix.SYS_PIPE2, made, unix.O_NONBLOCK)
	slots := []int{unix.O_RDONLY: r.hold(made.Load32(0)), unix.O_WRONLY: r.hold(made.Load32(4))}
	r.fillPipe(pipe, slots[unix.O_WRONLY])
	taken := [unix.O_ACCMODE + 1]bool{unix.O_RDWR: true, unix.O_ACCMODE: true}
	for _, id := range ends {
		if mode := r.file(id).Flags & unix.O_ACCMODE; taken[mode] {
			r.keep(r.reopen(slots[0], mode), r.FD(id))
		} else {
			taken[mode] = true
			r.call(unix.SYS_DUP3, slots[mode], r.FD(id), 0)
		}
	}
	// Opening /dev/stdout checks these.
	r.call(unix.SYS_FCHOWN, slots[0], pipe.Attributes.GetUid(), pipe.Attributes.GetGid())
	r.call(unix.SYS_FCHMOD, slots[0], pipe.Attributes.GetMode()&0o7777)
	r.release(slots...)
}

func (r *Restorer) openFIFO(pipe *Pipe, dir int, path string, ends []ID) {
	reader, writer := r.hold(r.openAt(dir, path, unix.O_RDONLY)), r.hold(r.openAt(dir, path, unix.O_WRONLY))
	r.fillPipe(pipe, writer)
	if len(pipe.Data) > 0 || pipe.Unlinked {
		r.setAttributes(reader, pipe.Attributes)
	}
	// A reader reports a hangup only for a writer that it has seen.
	open := func(seesWriter bool) {
		for _, id := range ends {
			if file := r.file(id); seesWriter == (pipe.HungUp && !file.AwaitsWriter) {
				r.keep(r.openAt(dir, path, file.Flags), r.FD(id))
			}
		}
	}
	open(true)
	r.release(writer)
	open(false)
	r.release(reader)
}

// A pipe has a slot for each page of its capacity. A write puts a page into each, but a splice from a socket puts as
// much as splicedSlot, so a pipe can hold many times its capacity.
const splicedSlot = 32 << 10

// fillPipe has the daemon set the capacity. Init could not, once the sandbox's pipes are past one user's quota.
func (r *Restorer) fillPipe(pipe *Pipe, writer int) {
	capacity, written := int(pipe.Capacity), 0
	for _, piece := range pipe.Data {
		written += (len(piece) + tracee.PageSize - 1) / tracee.PageSize * tracee.PageSize
	}
	// The slots from a socket are smaller if memory is fragmented, so there is room for the worst case at first.
	r.borrow(writer, func(fd int) error { return growPipe(fd, capacity, written) })
	if pipe.Packets {
		r.call(unix.SYS_FCNTL, writer, unix.F_SETFL, unix.O_NONBLOCK|unix.O_DIRECT)
	}
	for _, piece := range pipe.Data {
		if written > capacity && len(piece) > tracee.PageSize {
			r.spliceInto(writer, piece)
		} else {
			r.call(unix.SYS_WRITE, writer, piece, len(piece)).Label("filling a pipe").Moves(len(piece))
		}
	}
	if written > capacity {
		// Left larger, it would hold more at each capture than at the one before.
		r.borrow(writer, func(fd int) error { return shrinkPipe(fd, capacity) })
	}
}

// spliceInto fills a pipe's slots as far as a program can have.
func (r *Restorer) spliceInto(writer int, data []byte) {
	pair := r.batch.Out(8)
	r.call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0, pair)
	in, out := r.hold(pair.Load32(0)), r.hold(pair.Load32(4))
	for part := range slices.Chunk(data, splicedSlot) {
		r.call(unix.SYS_WRITE, in, part, len(part)).Label("filling a pipe").Moves(len(part))
		r.call(unix.SYS_SPLICE, out, nil, writer, nil, len(part), unix.SPLICE_F_NONBLOCK).Label("filling a pipe").Moves(len(part))
	}
	r.release(in, out)
}

// growPipe sets a capacity of at least least, and as near to most as this host allows.
func growPipe(fd, least, most int) error {
	for size := max(least, most); ; size = max(least, size/2) {
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, size); err == nil {
			return nil
		} else if size == least {
			return fmt.Errorf("sizing a pipe: %w", err)
		}
	}
}

// shrinkPipe sets the smallest capacity, from least on, that holds the contents.
func shrinkPipe(fd, least int) error {
	for size := max(least, tracee.PageSize); ; size *= 2 {
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, size); !errors.Is(err, unix.EBUSY) {
			return os.NewSyscallError("sizing a pipe", err)
		}
	}
}
