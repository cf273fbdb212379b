package fds

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/sockopt"
)

const (
	// maxQueue bounds what one socket can hold. The kernel's own limits are far lower.
	maxQueue = 256 << 20
	// patience is how long the kernel may take over something that it normally does at once.
	patience = 5 * time.Second
)

type socketKind struct{ family, kind, protocol int }

func (k socketKind) isPing() bool {
	return k == socketKind{unix.AF_INET, unix.SOCK_DGRAM, unix.IPPROTO_ICMP} || k == socketKind{unix.AF_INET6, unix.SOCK_DGRAM, unix.IPPROTO_ICMPV6}
}

func (c *Capture) captureSocket(d *description, fd int) error {
	var k socketKind
	for name, value := range map[int]*int{unix.SO_DOMAIN: &k.family, unix.SO_TYPE: &k.kind, unix.SO_PROTOCOL: &k.protocol} {
		var err error
		if *value, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, name); err != nil {
			return err
		}
	}
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return err
	}
	d.file.Uid, d.file.Gid = c.ids.inner(st.Uid, st.Gid)
	// The kernel does not show whether a send has failed, and only then does it signal that there is room again.
	if d.file.Flags&unix.O_ASYNC != 0 && ready(fd)&(unix.POLLOUT|unix.POLLHUP) == 0 {
		if unsent, _ := ioctlInt(fd, unix.SIOCOUTQ); unsent > 0 {
			return notNow("a socket with O_ASYNC that has no room to send")
		}
	}
	inet := k.family == unix.AF_INET || k.family == unix.AF_INET6
	switch {
	case k.family == unix.AF_UNIX:
		return c.captureUnix(d, fd, k)
	case k.family == unix.AF_NETLINK:
		return c.captureNetlink(d, fd, k)
	case inet && k.kind == unix.SOCK_STREAM && k.protocol == unix.IPPROTO_TCP:
		return c.captureTCP(d, fd, k)
	case inet && k.kind == unix.SOCK_DGRAM && k.protocol == unix.IPPROTO_UDP, k.isPing():
		return c.captureUDP(d, fd, k)
	}
	return refuse("a socket of family %d, type %d and protocol %d", k.family, k.kind, k.protocol)
}

// defaults holds, for each socketKind, the options that a new socket has.
var defaults sync.Map

func defaultOptions(k socketKind) ([]*Option, error) {
	if known, ok := defaults.Load(k); ok {
		return known.([]*Option), nil
	}
	// The host itself may allow no ping sockets. Theirs are the options of UDP, but for its own level and peeking.
	protocol := k.protocol
	if k.isPing() {
		protocol = unix.IPPROTO_UDP
	}
	fd, err := unix.Socket(k.family, k.kind|unix.SOCK_CLOEXEC, protocol)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	var options []*Option
	for _, group := range sockopt.Levels {
		for _, name := range group.Kept {
			if k.isPing() && (group.Level == unix.SOL_UDP || group.Level == unix.SOL_SOCKET && name == unix.SO_PEEK_OFF) {
				continue
			}
			if k.kind == unix.SOCK_STREAM && group.Level == unix.SOL_IP && name == unix.IP_MULTICAST_TTL {
				continue // accept fills it in, and a stream can neither set nor use it
			}
			value := make([]byte, 16)
			// Some can be read from any socket, but set only on the kinds that use them.
			n, err := getsockopt(fd, group.Level, name, value)
			if err == nil && unix.SetsockoptString(fd, group.Level, name, string(value[:n])) == nil {
				options = append(options, &Option{Level: int32(group.Level), Name: int32(name), Value: value[:n]})
			}
		}
	}
	defaults.Store(k, options)
	return options, nil
}

func isKept(o *Option) bool {
	return slices.ContainsFunc(sockopt.Levels, func(l sockopt.Level) bool { return l.Level == int(o.Level) && slices.Contains(l.Kept, int(o.Name)) })
}

// captureOptions returns the options that differ from a new socket's.
func captureOptions(fd int, k socketKind) (changed []*Option, err error) {
	fresh, err := defaultOptions(k)
	if err != nil {
		return nil, err
	}
	value := make([]byte, 16)
	for _, o := range fresh {
		n, err := getsockopt(fd, int(o.Level), int(o.Name), value)
		if err != nil {
			return nil, fmt.Errorf("socket option %d of level %d: %w", o.Name, o.Level, err)
		}
		if !bytes.Equal(value[:n], o.Value) {
			changed = append(changed, &Option{Level: o.Level, Name: o.Name, Value: slices.Clone(value[:n])})
		}
	}
	filter, err := captureFilter(fd)
	if err != nil {
		return nil, err
	}
	changed = append(filter, changed...) // before SO_LOCK_FILTER
	// Setting a buffer's size stops the kernel from tuning it, so only those that the program has set are kept.
	b := readBuffers(fd)
	if b.locks&unix.SOCK_SNDBUF_LOCK != 0 {
		changed = append(changed, &Option{Level: unix.SOL_SOCKET, Name: unix.SO_SNDBUF, Value: ints(b.send / 2)})
	}
	if b.locks&unix.SOCK_RCVBUF_LOCK != 0 {
		changed = append(changed, &Option{Level: unix.SOL_SOCKET, Name: unix.SO_RCVBUF, Value: ints(b.receive / 2)})
	}
	return changed, nil
}

// captureFilter returns the socket's packet filter, if any, as an option whose value is the program.
func captureFilter(fd int) ([]*Option, error) {
	// This option counts instructions and not bytes.
	count, err := getsockopt(fd, unix.SOL_SOCKET, unix.SO_GET_FILTER, nil)
	if err != nil || count == 0 {
		return nil, err
	}
	program := make([]byte, unix.BPF_MAXINSNS*unix.SizeofSockFilter)
	count, err = getsockopt(fd, unix.SOL_SOCKET, unix.SO_GET_FILTER, program[:unix.BPF_MAXINSNS])
	return []*Option{{Level: unix.SOL_SOCKET, Name: unix.SO_ATTACH_FILTER, Value: program[:count*unix.SizeofSockFilter]}}, err
}

func (r *Restorer) setOptions(slot int, options []*Option) {
	for _, o := range options {
		if o.Level == unix.SOL_SOCKET && o.Name == unix.SO_ATTACH_FILTER {
			program := r.batch.Words(uint64(len(o.Value)/unix.SizeofSockFilter), 0).Point(8, r.batch.Bytes(o.Value))
			r.call(unix.SYS_SETSOCKOPT, slot, o.Level, o.Name, program, unix.SizeofSockFprog).Label("socket filter")
			continue
		}
		call := r.call(unix.SYS_SETSOCKOPT, slot, o.Level, o.Name, o.Value, len(o.Value)).Label("socket option")
		if o.Level == unix.SOL_SOCKET && o.Name == unix.SO_BINDTODEVICE || o.Level == unix.SOL_TCP && o.Name == unix.TCP_CONGESTION {
			call.MayFail() // the way out may be gone, and this kernel may lack the algorithm
		}
	}
}

func (r *Restorer) socket(family, kind, protocol int32) any {
	return r.call(unix.SYS_SOCKET, family, kind|unix.SOCK_NONBLOCK, protocol)
}

// own gives the socket in a slot its owner. That comes before binding it.
func (r *Restorer) own(slot int) {
	if file := r.file(ID(slot - r.base)); file.Uid != 0 || file.Gid != 0 {
		r.call(unix.SYS_FCHOWN, slot, file.Uid, file.Gid).Label("a socket's owner")
	}
}

// buffers are the sizes of a socket's two buffers, and whether the program has set them.
type buffers struct{ send, receive, locks int }

// readBuffers and the two below use options that every socket has, and that the daemon may always set.
func readBuffers(fd int) (b buffers) {
	b.send, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	b.receive, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	b.locks, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	return b
}

func (b buffers) set(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, min(b.send, maxQueue)/2)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, min(b.receive, maxQueue)/2)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, b.locks)
}

// widen lifts the limits on a socket's buffers, and returns the old ones.
func widen(fd int) buffers {
	old := readBuffers(fd)
	buffers{maxQueue, maxQueue, old.locks}.set(fd)
	return old
}

// await polls for something that the kernel is about to do.
func await(done func() bool) bool {
	for pause, deadline := time.Microsecond, time.Now().Add(patience); !done(); pause = min(2*pause, time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(pause)
	}
	return true
}

// withPeekOffset lets f move the offset at which MSG_PEEK reads, and then puts back the program's own.
func withPeekOffset(fd int, f func(seek func(int) error) error) error {
	seek := func(offset int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, offset) }
	old, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF)
	if err != nil {
		return err
	}
	defer func() { _ = seek(old) }() // it has just worked
	return f(seek)
}

// refuseEmpties must come before a socket's datagrams are peeked at. Once a peek has returned an empty one, later
// peeks pass over it, unless it is the first.
func (c *Capture) refuseEmpties(d *description, fd int) error {
	socket := d.info.Uint("ino", 10)
	if ready(fd)&unix.POLLIN == 0 {
		delete(c.sandbox.Empties, socket)
	} else if c.sandbox.Empties[socket] {
		return notNow("a socket that an earlier capture found an empty datagram in, and that has not been emptied since")
	}
	return nil
}

// notePeeked must follow each peek at a datagram, whose place in the queue is given.
func (c *Capture) notePeeked(d *description, place, size int) {
	if size == 0 && place > 0 {
		c.sandbox.Empties[d.info.Uint("ino", 10)] = true
	}
}

// peekOffset is for the next peek at a queue. The first must use none, or it would miss an empty datagram that the
// program has peeked at.
func peekOffset(queue []*Packet, bytes int) int {
	if len(queue) == 0 {
		return -1
	}
	return bytes
}

// diagnose asks sock_diag about the sandbox's sockets, and returns the body of each answer.
func (c *Capture) diagnose(request []byte, dump bool) (answers [][]byte, err error) {
	if c.diagFD < 0 {
		if c.diagFD, err = socketIn(c.sandbox.InitPID, unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_SOCK_DIAG); err != nil {
			return nil, err
		}
		c.owned = append(c.owned, c.diagFD)
	}
	flags := unix.NLM_F_REQUEST
	if dump {
		flags |= unix.NLM_F_DUMP
	}
	header := ints(unix.NLMSG_HDRLEN+len(request), unix.SOCK_DIAG_BY_FAMILY|flags<<16, 0, 0)
	if _, err := unix.Write(c.diagFD, append(header, request...)); err != nil {
		return nil, fmt.Errorf("sock_diag: %w", err)
	}
	for buf := make([]byte, 32<<10); ; {
		n, err := unix.Read(c.diagFD, buf)
		if err != nil {
			return nil, fmt.Errorf("sock_diag: %w", err)
		}
		for p := buf[:n]; len(p) > 0; p = p[min(align(int(le.Uint32(p))), len(p)):] {
			body := p[unix.NLMSG_HDRLEN:le.Uint32(p)]
			switch le.Uint16(p[4:]) {
			case unix.NLMSG_DONE:
				return answers, nil
			case unix.NLMSG_ERROR:
				return nil, fmt.Errorf("sock_diag: %w", unix.Errno(-int32(le.Uint32(body))))
			}
			answers = append(answers, slices.Clone(body))
		}
		if !dump {
			return answers, nil
		}
	}
}

// attributesIn yields the type and value of each netlink attribute.
func attributesIn(p []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(p) > 0 && yield(le.Uint16(p[2:]), p[4:le.Uint16(p)]) {
			p = p[min(align(int(le.Uint16(p))), len(p)):]
		}
	}
}

func align(n int) int { return (n + 3) &^ 3 }

// lendOption turns an option on until restore, and reports whether it was on already. One that the socket cannot have is passed over.
func lendOption(fd, level, name int) (was bool, restore func()) {
	old, err := unix.GetsockoptInt(fd, level, name)
	if err != nil || old != 0 || unix.SetsockoptInt(fd, level, name, 1) != nil {
		return old != 0, func() {}
	}
	return false, func() { _ = unix.SetsockoptInt(fd, level, name, 0) } // it has just worked
}
