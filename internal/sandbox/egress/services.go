package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

var (
	// ServiceAddr is what the names of a sandbox's services stand for.
	ServiceAddr = netip.MustParseAddr("127.0.0.12")
	// A rule steers its port 80 to serviceListener.
	serviceListener = netip.AddrPortFrom(ServiceAddr, 2)
	serviceTable    = &nftables.Table{Name: "services", Family: nftables.TableFamilyIPv4}
)

// ListenForServices returns a socket that does not block, and gets the jail's connections to port 80 of ServiceAddr.
func (n *Network) ListenForServices() (listener *os.File, err error) {
	err = n.config.Enter(func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		listener = os.NewFile(uintptr(fd), "services")
		return errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, 1),
			unix.Bind(fd, &unix.SockaddrInet4{Addr: ServiceAddr.As4(), Port: int(serviceListener.Port())}), unix.Listen(fd, unix.SOMAXCONN),
			steerServices())
	})
	if err != nil {
		_ = listener.Close() // it may be nil
		return nil, fmt.Errorf("listen for services: %w", err)
	}
	return listener, nil
}

func steerServices() error {
	const httpPort = 80
	conn := &nftables.Conn{}
	conn.AddTable(serviceTable)
	steerPort(conn, serviceTable, httpPort, serviceListener)
	return conn.Flush()
}

// PermitsNamed reports whether the operator's rules let a sandbox reach an address that its owner has named.
func (p Policy) PermitsNamed(to netip.AddrPort) bool {
	p.Allow = []netip.Prefix{netip.PrefixFrom(to.Addr(), to.Addr().BitLen())}
	return p.permits(destination{AddrPort: to, onThisMachine: onThisMachine(to.Addr())})
}
