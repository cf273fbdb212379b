package jail

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Each connection costs the daemon up to two descriptors.
const (
	maxJailConnections = 256
	maxHostConnections = 2048
	// The last quarter of the host's is kept for jails that have few.
	fewConnections = 8
	dialTimeout    = 10 * time.Second
)

// ErrTooManyConnections means that a jail, or all together, may have no more with the outside.
var ErrTooManyConnections = errors.New("too many connections with the outside")

// inNetwork runs f on a thread that is in the jail's network namespace. The
// sockets that f makes stay there.
func (j *Jail) inNetwork(f func() error) error {
	raw, _ := j.pidfd.SyscallConn() // fails only for a nil file
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		home, err := unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			defer closeAll(home)
			if raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) }) != nil {
				err = ErrGone
			}
		}
		if err != nil {
			runtime.UnlockOSThread()
			done <- fmt.Errorf("enter the jail's network: %w", err)
			return
		}
		done <- f()
		// A thread that cannot go home stays locked, and so ends with this goroutine.
		if unix.Setns(home, unix.CLONE_NEWNET) == nil {
			runtime.UnlockOSThread()
		}
	}()
	return <-done
}

// Connections counts the jail's connections with the outside, DNS queries included.
func (j *Jail) Connections() int { return int(j.connections.Load()) }

// countConnection returns what uncounts it, which may be called again.
func (j *Jail) countConnection() (func(), error) {
	own, all := j.connections.Add(1), j.factory.connections.Add(1)
	uncount := sync.OnceFunc(func() {
		j.connections.Add(-1)
		j.factory.connections.Add(-1)
	})
	if own > maxJailConnections || all > maxHostConnections || own > fewConnections && all > maxHostConnections*3/4 {
		uncount()
		return nil, ErrTooManyConnections
	}
	return uncount, nil
}

// Dial connects to a TCP port on the jail's loopback, by IPv4 or else IPv6.
// The connection has CloseWrite, and is closed when the jail is killed.
func (j *Jail) Dial(ctx context.Context, port uint16) (net.Conn, error) {
	uncount, err := j.countConnection()
	if err != nil {
		return nil, err
	}
	var conn net.Conn
	err = j.inNetwork(func() (err error) {
		dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
		conn, err = dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(loopback, port).String())
		if errors.Is(err, unix.ECONNREFUSED) {
			if v6, failed := dialer.DialContext(ctx, "tcp6", netip.AddrPortFrom(netip.IPv6Loopback(), port).String()); failed == nil {
				conn, err = v6, nil
			}
		}
		return err
	})
	if err != nil {
		uncount()
		return nil, err
	}
	stop := context.AfterFunc(j.life, func() { reset(conn); uncount() })
	return &dialed{conn.(*net.TCPConn), func() { stop(); uncount() }}, nil
}

type dialed struct {
	*net.TCPConn
	forget func()
}

func (d *dialed) Close() error {
	d.forget()
	return d.TCPConn.Close()
}

// reset closes a TCP connection so that its peer cannot take that for the end of the data.
func reset(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0) // these fail only if it is closed already
	_ = conn.Close()
}
