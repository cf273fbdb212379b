package local

import (
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// A reservation keeps the gateway's port from being given to anybody else while the gateway starts or restarts.
// It is a socket that is bound but does not listen, so that the gateway can.
type reservation struct {
	socket *os.File
	// Two such sockets can have one port. This one, with an abstract name, keeps other reservations off it.
	lock    net.PacketConn
	address string
}

func (r *reservation) Close() error { return errors.Join(r.socket.Close(), r.lock.Close()) }

// reserve binds address, whose port may be 0 for any.
func reserve(address string) (*reservation, error) {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if at.IP == nil {
		at.IP = net.IPv4zero
	}
	family, name := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: at.Port, Addr: [16]byte(at.IP.To16())})
	if ip := at.IP.To4(); ip != nil {
		family, name = unix.AF_INET, &unix.SockaddrInet4{Port: at.Port, Addr: [4]byte(ip)}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("reserving %s: %w", address, err)
	}
	socket := os.NewFile(uintptr(fd), address)
	if err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(fd, name)); err == nil {
		name, err = unix.Getsockname(fd)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reserving %s: %w", address, err), socket.Close())
	}
	switch bound := name.(type) {
	case *unix.SockaddrInet4:
		at.Port = bound.Port
	case *unix.SockaddrInet6:
		at.Port = bound.Port
	}
	lock, err := net.ListenPacket("unixgram", "@forkyard up "+at.String())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reserving %s: %w", address, err), socket.Close())
	}
	return &reservation{socket, lock, at.String()}, nil
}
