package docker

import (
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// mostReserved bounds the descriptors for containers that never start. The oldest reservation gives way.
const mostReserved = 4096

// reservedPorts keeps the kernel from giving out a container's port between its create and its start.
// Each has a socket that is bound but does not listen, so connections are refused, and the proxy's listener can bind beside it.
type reservedPorts struct {
	mu   sync.Mutex
	held []reservation
}

type reservation struct {
	port   string
	socket *os.File
}

// choose reserves a free port at that address.
func (r *reservedPorts) choose(address string) (port string, err error) {
	ip, err := netip.ParseAddr(address)
	if err != nil {
		return "", err
	}
	family, at := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: ip.As16()})
	if ip.Is4() {
		family, at = unix.AF_INET, &unix.SockaddrInet4{Addr: ip.As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return "", err
	}
	socket := os.NewFile(uintptr(fd), "reserved port")
	if port, err = bindAny(fd, at); err != nil {
		_ = socket.Close() // it has nothing to flush
		return "", err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held = append(r.held, reservation{port, socket}); len(r.held) > mostReserved {
		r.dropLocked(0)
	}
	return port, nil
}

// bindAny allows for sharing only after the bind, so that the port is no other socket's.
func bindAny(fd int, at unix.Sockaddr) (port string, err error) {
	if err := unix.Bind(fd, at); err != nil {
		return "", err
	}
	if at, err = unix.Getsockname(fd); err != nil {
		return "", err
	}
	switch at := at.(type) {
	case *unix.SockaddrInet4:
		port = strconv.Itoa(at.Port)
	case *unix.SockaddrInet6:
		port = strconv.Itoa(at.Port)
	}
	return port, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
}

// release is for a port that has its listener.
func (r *reservedPorts) release(port string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.held, func(one reservation) bool { return one.port == port }); i >= 0 {
		r.dropLocked(i)
	}
}

func (r *reservedPorts) dropLocked(i int) {
	_ = r.held[i].socket.Close() // it has nothing to flush
	r.held = slices.Delete(r.held, i, i+1)
}
