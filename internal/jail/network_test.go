package jail_test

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
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/jail"
	"github.com/forkyard/forkyard/internal/jail/jailtest"
)

// TestMain runs the tests in a network namespace with no way out.
func TestMain(m *testing.M) {
	const marker = "JAIL_TEST_ISOLATED"
	if os.Getenv(marker) != "" {
		os.Exit(m.Run())
	}
	runtime.LockOSThread()
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), marker+"=1"), os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: unix.SIGKILL}
	if err := again.Run(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

const (
	hostAddr    = "198.51.100.1"
	serverAddr  = "198.51.100.2"
	privateAddr = "198.51.100.3"
	linkLocal   = "169.254.169.254"
)

// startOutside joins the test's namespace to another, which echoes on port 7 of
// three addresses and answers every DNS query with serverAddr.
func startOutside(t *testing.T) (received *atomic.Int64) {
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
	raise("far", serverAddr, privateAddr, linkLocal)
	echo, err := net.Listen("tcp4", ":7")
	check(t, err)
	dns, err := net.ListenPacket("udp4", serverAddr+":53")
	check(t, err)
	check(t, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
	runtime.UnlockOSThread()
	raise("lo")
	raise("near", hostAddr, "169.254.169.1")
	own, err := net.Listen("tcp4", ":7")
	check(t, err)
	t.Cleanup(func() {
		_, _, _ = echo.Close(), dns.Close(), own.Close()
		check(t, netlink.LinkDel(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "near"}}))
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
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(serverAddr).As4()},
			}}
		}
		answer, _ := m.Pack()
		_, _ = conn.WriteTo(answer, from)
	}
}

func egress(allow string) jail.Egress {
	return jail.Egress{
		Allow:     []netip.Prefix{netip.MustParsePrefix(allow)},
		Deny:      func(a netip.Addr) bool { return a.String() == privateAddr },
		Resolvers: []netip.AddrPort{netip.MustParseAddrPort(serverAddr + ":53")},
	}
}

func TestEgress(t *testing.T) {
	received := startOutside(t)
	ceiling := jailtest.Ceiling(t, 1<<30)
	factory, err := jail.NewFactory(t.Context(), jail.Config{Parent: ceiling})
	check(t, err)
	t.Cleanup(func() { check(t, factory.Close()) })
	j := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	sh(t, j, "rm -f /etc/resolv.conf; echo nameserver "+jail.Resolver.String()+" >/etc/resolv.conf")
	reaches := func(host, port string) bool {
		out, status := j.Run(t, "timeout 20 bash -c 'exec 3<>/dev/tcp/"+host+"/"+port+"'")
		if status.ExitStatus() > 1 {
			t.Fatalf("connecting to %s neither worked nor failed: %s", host, out)
		}
		return status == 0
	}
	equal(t, reaches(serverAddr, "7"), false)

	check(t, j.SetEgress(egress("0.0.0.0/0")))
	equal(t, sh(t, j, `python3 -c '
import os, socket, threading
data = os.urandom(20 << 20)
s = socket.create_connection(("echo.test", 7))
threading.Thread(target=lambda: (s.sendall(data), s.shutdown(socket.SHUT_WR))).start()
print(s.getpeername()[0], s.makefile("rb").read() == data)'`), serverAddr+" True\n")
	equal(t, reaches(serverAddr, "8"), false)
	for _, addr := range []string{hostAddr, privateAddr, linkLocal, "127.0.0.1", "0.0.0.0", "::ffff:" + hostAddr, "::1"} {
		if reaches(addr, "7") {
			t.Errorf("the jail reached %s", addr)
		}
	}
	eventually(t, "no connection is counted", func() bool { return j.Connections() == 0 })

	// A frozen jail's kernel still holds bytes to send. They must wait.
	sh(t, j, "exec 3<>/dev/tcp/"+serverAddr+"/7; (cat /dev/zero >&3 & cat <&3 >/dev/null; wait; touch /cut) >/dev/null 2>&1 &")
	before := received.Load()
	eventually(t, "bytes flow", func() bool { return received.Load() > before+1<<20 })
	check(t, ceiling.Freeze())
	eventually(t, "bytes stop", func() bool {
		before = received.Load()
		time.Sleep(200 * time.Millisecond)
		return received.Load() == before
	})
	check(t, ceiling.Thaw())
	eventually(t, "bytes flow again", func() bool { return received.Load() > before })

	check(t, j.SetEgress(egress("203.0.113.0/24")))
	sh(t, j, "until [ -e /cut ]; do sleep 0.01; done")
	equal(t, reaches(serverAddr, "7"), false)
	check(t, j.SetEgress(jail.Egress{}))
	equal(t, reaches("echo.test", "7"), false)
	check(t, j.SetEgress(egress(serverAddr+"/32")))
	equal(t, reaches("echo.test", "7"), true)
}

func TestDial(t *testing.T) {
	j := jailtest.Start(t)
	if _, err := j.Dial(t.Context(), 80); err == nil {
		t.Fatal("connected to nothing")
	}
	sh(t, j, `python3 -c '
import os, socket
s = socket.create_server(("::1", 80), family=socket.AF_INET6)
if os.fork() == 0:
    os.closerange(0, 3)
    c = s.accept()[0]
    c.sendall(c.makefile("rb").read().upper())'`)
	conn, err := j.Dial(t.Context(), 80)
	check(t, err)
	equal(t, j.Connections(), 1)
	_, err = conn.Write([]byte("hello"))
	check(t, err)
	check(t, conn.(interface{ CloseWrite() error }).CloseWrite())
	answer, err := io.ReadAll(conn)
	check(t, err)
	equal(t, string(answer), "HELLO")
	check(t, conn.Close())
	equal(t, j.Connections(), 0)
}
