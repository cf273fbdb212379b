package egress

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	mnetlink "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// A side is one of the two sockets that the relay has for a connection.
type side struct {
	*net.TCPConn
	// writing is held during a write, and guards writeErr.
	writing  sync.Mutex
	writeErr error
}

func (s *side) Write(p []byte) (n int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, s.writeErr = s.TCPConn.Write(p)
	return n, s.writeErr
}

// Read gives no EOF for a reset, though the kernel does once it has told a write.
func (s *side) Read(p []byte) (int, error) {
	n, err := s.TCPConn.Read(p)
	if errors.Is(err, io.EOF) && s.isIn(unix.BPF_TCP_CLOSE) { // so no write waits
		s.writing.Lock()
		defer s.writing.Unlock()
		if errors.Is(s.writeErr, unix.ECONNRESET) {
			err = s.writeErr
		}
	}
	return n, err
}

// isIn reports whether the connection is in that state, or has ended.
func (s *side) isIn(state uint8) bool {
	is := true
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // which fails only if the socket is closed
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
			is = err != nil || info.State == state || info.State == unix.BPF_TCP_CLOSE
		})
	}
	return is
}

// join copies both ways until both have ended, or the program has closed its socket and all that it sent has arrived.
// If either way breaks, both are reset.
func (r *relay) join(ctx context.Context, e ends, inner, outer *side) {
	ctx, broken := context.WithCancel(ctx)
	defer broken()
	r.network.joined.Add(1)
	defer r.network.joined.Add(-1)
	defer r.network.config.Host.onReset(func() {
		r.network.tellFenceReset()
		broken()
	})()
	keep := context.AfterFunc(ctx, func() { reset(inner.TCPConn); reset(outer.TCPConn) })
	pass := func(from, to *side) {
		if r.copy(from, to) != nil {
			broken()
		}
	}
	answering, answered := context.WithCancel(context.Background())
	go func() {
		defer answered()
		pass(outer, inner)
	}()
	pass(inner, outer)
	// Closing before the server has acknowledged all would discard the rest.
	whole := outer.writeErr == nil && (poll(answering, func() bool { return outer.isIn(unix.BPF_TCP_FIN_WAIT2) && r.isOrphan(e) }) ||
		inner.writeErr == nil && poll(ctx, func() bool { return outer.isIn(unix.BPF_TCP_CLOSE) }))
	if whole && keep() {
		_, _, _ = outer.SetLinger(-1), inner.Close(), outer.Close() // nothing is left to go out
	}
	<-answering.Done()
}

// copy fails if both sides must be reset at once. After a failed write, the other way first passes on what it has received,
// such as a server's early answer to an upload.
func (r *relay) copy(from, to *side) error {
	buf := make([]byte, 32<<10)
	for {
		n, err := from.Read(buf)
		switch {
		case r.network.config.Fenced():
			r.network.tellFenceReset()
			return errFenced
		case errors.Is(err, io.EOF):
			_ = to.CloseWrite() // which fails after a reset, and the other way meets that
			return nil
		case err != nil:
			return err
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return from.SetWriteDeadline(time.Now().Add(dialTimeout)) // its peer may only write
		}
	}
}

// poll reports whether done has come to hold before ctx has ended.
func poll(ctx context.Context, done func() bool) bool {
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, time.Second) {
		if done() {
			return true
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return false
}

// isOrphan reports whether the jail's socket is known to be in no program's hands. Its FIN does not tell a close from a half-close.
func (r *relay) isOrphan(e ends) (orphan bool) {
	// An inet_diag_req_v2 for one socket, in any state and with any cookie. It finds an IPv6 socket with mapped addresses too.
	request := make([]byte, 56)
	request[0], request[1] = unix.AF_INET, unix.IPPROTO_TCP
	be.PutUint16(request[8:], e.from.Port())
	be.PutUint16(request[10:], e.to.Port())
	copy(request[12:], e.from.Addr().AsSlice())
	copy(request[28:], e.to.Addr().AsSlice())
	be.PutUint64(request[48:], 1<<64-1)
	const inodeAt = 68 // in an inet_diag_msg
	return r.network.config.Enter(func() error {
		conn, err := mnetlink.Dial(unix.NETLINK_SOCK_DIAG, nil)
		if err != nil {
			return err
		}
		defer conn.Close()
		found, err := conn.Execute(mnetlink.Message{Header: mnetlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: mnetlink.Request}, Data: request})
		orphan = len(found) == 1 && binary.NativeEndian.Uint32(found[0].Data[inodeAt:]) == 0
		return err
	}) == nil && orphan
}
