package jailtest

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
)

const marker = "JAIL_TEST_ISOLATED"

// Isolate must be called from TestMain. It returns in a copy of the test that
// has a network namespace with no way out, and mounts of its own.
func Isolate() {
	if os.Getenv(marker) != "" {
		return
	}
	runtime.LockOSThread()
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), marker+"=1"), os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	if err := again.Run(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	os.Exit(0)
}

// The addresses that StartOutside sets up: this machine's, and the other's three.
const (
	HostAddr      = "198.51.100.1"
	ServerAddr    = "198.51.100.2"
	PrivateAddr   = "198.51.100.3"
	LinkLocalAddr = "169.254.169.254"
)

// StartOutside joins the test's namespace to another, which echoes on port 7 of
// three addresses and answers every DNS query with ServerAddr.
func StartOutside(t testing.TB) (received *atomic.Int64) {
	if os.Getenv(marker) == "" {
		t.Fatal("TestMain has not called Isolate")
	}
	raise := func(name string, addrs ...string) {
		link, err := netlink.LinkByName(name)
		check(t, err)
		for _, addr := range addrs {
			check(t, netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: net.ParseIP(addr), Mask: net.CIDRMask(24, 32)}}))
		}
		check(t, netlink.LinkSetUp(link))
	}
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	check(t, err)
	defer home.Close()
	check(t, unix.Unshare(unix.CLONE_NEWNET))
	veth := netlink.NewVeth(netlink.LinkAttrs{Name: "far", TxQLen: -1})
	veth.PeerName, veth.PeerNamespace = "near", netlink.NsFd(home.Fd())
	check(t, netlink.LinkAdd(veth))
	raise("far", ServerAddr, PrivateAddr, LinkLocalAddr)
	echo, err := net.Listen("tcp4", ":7")
	check(t, err)
	dns, err := net.ListenPacket("udp4", ServerAddr+":53")
	check(t, err)
	check(t, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
	runtime.UnlockOSThread()
	raise("lo")
	raise("near", HostAddr, "169.254.169.1")
	own, err := net.Listen("tcp4", ":7")
	check(t, err)
	t.Cleanup(func() {
		// The sockets keep the far namespace, and with it the link, alive until now.
		check(t, netlink.LinkDel(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "near"}}))
		_, _, _ = echo.Close(), dns.Close(), own.Close()
	})

	received = &atomic.Int64{}
	go func() {
		for conn, err := echo.Accept(); err == nil; conn, err = echo.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, io.TeeReader(conn, counter{received}))
			}()
		}
	}()
	go serveDNS(dns)
	return received
}

type counter struct{ *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) { c.Add(int64(len(p))); return len(p), nil }

func serveDNS(conn net.PacketConn) {
	buf := make([]byte, 512)
	for n, from, err := conn.ReadFrom(buf); err == nil; n, from, err = conn.ReadFrom(buf) {
		var m dnsmessage.Message
		if m.Unpack(buf[:n]) != nil {
			continue
		}
		m.Response, m.RecursionAvailable = true, true
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(ServerAddr).As4()},
			}}
		}
		answer, _ := m.Pack()
		_, _ = conn.WriteTo(answer, from)
	}
}

// TimesOutScript prints "timed out" if a connection to ServerAddr is neither made nor refused, as with egress closed.
// Its packets must have gone to eth0, which drops them. A slow relay gets them by another route, and so does not pass for that.
const TimesOutScript = `before=$(grep eth0 /proc/net/dev)
for try in 1 2 4 8; do
	timeout $try bash -c 'exec 3<>/dev/tcp/` + ServerAddr + `/7'
	[ $? = 124 ] || break
	if [ "$(grep eth0 /proc/net/dev)" != "$before" ]; then echo timed out; break; fi
done`
