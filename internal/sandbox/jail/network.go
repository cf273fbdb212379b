package jail

import (
	"fmt"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
)

// networkFiles are what programs read about the jail's devices under /sys.
var networkFiles = map[string]string{
	"sys/class/net/lo/address":     "00:00:00:00:00:00",
	"sys/class/net/lo/ifindex":     "1",
	"sys/class/net/lo/mtu":         "65536",
	"sys/class/net/lo/operstate":   "unknown",
	"sys/class/net/lo/type":        "772",
	"sys/class/net/eth0/address":   egress.HardwareAddress.String(),
	"sys/class/net/eth0/ifindex":   "2",
	"sys/class/net/eth0/mtu":       "1500",
	"sys/class/net/eth0/operstate": "up",
	"sys/class/net/eth0/type":      "1",
}

// makeNetwork sets a new network namespace up as Docker does. It needs a writable proc, and descriptor 0 to be free.
// The requests set eth0 up. Without any, it has only loopback.
func (t *table) makeNetwork(requests []byte) {
	t.writeFile("proc/sys/net/ipv4/ip_unprivileged_port_start", "0")
	t.writeFile("proc/sys/net/ipv4/ping_group_range", fmt.Sprint(0, math.MaxInt32))
	if hasIPv6() {
		// This leaves loopback its ::1. A link-local address on eth0 would tell programs that IPv6 leads somewhere.
		t.writeFile("proc/sys/net/ipv6/conf/default/disable_ipv6", "1")
	}
	t.call("open routing socket", unix.SYS_SOCKET, unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE)
	t.call("raise loopback", unix.SYS_IOCTL, 0, unix.SIOCSIFFLAGS, t.words(int('l'|'o'<<8), 0, unix.IFF_UP, 0, 0))
	if requests == nil {
		t.call("close routing socket", unix.SYS_CLOSE, 0)
		return
	}
	t.call("make eth0", unix.SYS_WRITE, 0, requests, len(requests))
	t.call("close routing socket", unix.SYS_CLOSE, 0)

	// A table cannot read netlink's replies. Connecting a datagram socket sends nothing, and succeeds only if the device has its address and route.
	outside := []byte{unix.AF_INET, 0, 0, 9, 192, 0, 2, 1, 15: 0}
	t.call("open socket", unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_DGRAM, 0)
	t.call("find the default route", unix.SYS_CONNECT, 0, outside, len(outside))
	t.call("close socket", unix.SYS_CLOSE, 0)
}

// connect appends the calls that set the jail's network up, unless it shares another's.
func (j *Jail) connect(t *table) error {
	switch {
	case j.holder == nil:
		requests, err := egress.DeviceRequests()
		t.makeNetwork(requests)
		return err
	case j.networkOwner() != j:
	case !j.container.Address.IsValid():
		t.makeNetwork(nil)
	default:
		if hasIPv6() {
			t.writeFile("proc/sys/net/ipv6/conf/"+egress.FirstDeviceName+"/disable_ipv6", "1")
		}
		t.makeNetwork(egress.ContainerRequests(j.container.Address, j.holder.addresses()))
		return j.holder.network.AddContainer(j.pid, j.container.Address)
	}
	return nil
}

var hasIPv6 = sync.OnceValue(func() bool { return exists("/proc/sys/net/ipv6") == nil })

// Network returns the jail's connections with the outside. That of a holder counts its containers', and has none of its own.
func (j *Jail) Network() *egress.Network { return j.network }

// inNetwork runs f on a thread that is in the jail's network namespace. The
// sockets that f makes stay there.
func (j *Jail) inNetwork(f func() error) error { return j.inNamespace("net", unix.CLONE_NEWNET, f) }

func (j *Jail) inNamespace(name string, kind int, f func() error) error {
	raw, _ := j.pidfd.SyscallConn() // fails only for a nil file
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		home, err := unix.Open("/proc/thread-self/ns/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			defer closeAll(home)
			if raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), kind) }) != nil {
				err = ErrGone
			}
		}
		if err != nil {
			runtime.UnlockOSThread()
			done <- fmt.Errorf("enter the jail's %s namespace: %w", name, err)
			return
		}
		done <- f()
		// A thread that cannot go home stays locked, and so ends with this goroutine.
		if unix.Setns(home, kind) == nil {
			runtime.UnlockOSThread()
		}
	}()
	return <-done
}

// isFenced reports whether nothing may leave any jail now.
func (f *Factory) isFenced() bool { return f.fenced != nil && f.fenced() || f.group.Frozen() }

// ResetConnections resets all the jails' connections with the outside.
func (f *Factory) ResetConnections() { f.connections.ResetConnections() }
