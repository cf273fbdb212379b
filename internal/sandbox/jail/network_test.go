package jail_test

import (
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func TestMain(m *testing.M) {
	jailtest.Isolate()
	m.Run()
}

func policyFor(allow string) egress.Policy {
	return egress.Policy{
		Known:     new(egress.KnownNames),
		Allow:     []netip.Prefix{netip.MustParsePrefix(allow)},
		Deny:      func(a netip.Addr) bool { return a.String() == jailtest.PrivateAddr },
		Resolvers: []netip.AddrPort{netip.MustParseAddrPort(jailtest.ServerAddr + ":53")},
	}
}

func TestEgress(t *testing.T) {
	received := jailtest.StartOutside(t)
	ceiling := jailtest.Ceiling(t, 1<<30)
	factory, err := jail.NewFactory(t.Context(), jail.Config{Parent: ceiling})
	check(t, err)
	t.Cleanup(func() { check(t, factory.Close()) })
	j := jailtest.StartOn(t, factory, jailtest.NewDisk(t), jail.Options{})
	sh(t, j, "rm -f /etc/resolv.conf; echo nameserver "+egress.Resolver.String()+" >/etc/resolv.conf")
	reaches := func(host, port string) bool {
		out, status := j.Run(t, "timeout 20 bash -c 'exec 3<>/dev/tcp/"+host+"/"+port+"'")
		if status.ExitStatus() > 1 {
			t.Fatalf("connecting to %s neither worked nor failed: %s", host, out)
		}
		return status == 0
	}
	equal(t, sh(t, j, jailtest.TimesOutScript), "timed out\n")

	check(t, j.Network().SetPolicy(policyFor("0.0.0.0/0")))
	equal(t, sh(t, j, `python3 -c '
import os, socket, threading
data = os.urandom(20 << 20)
s = socket.create_connection(("echo.test", 7))
threading.Thread(target=lambda: (s.sendall(data), s.shutdown(socket.SHUT_WR))).start()
print(s.getpeername()[0], s.makefile("rb").read() == data)'`), jailtest.ServerAddr+" True\n")
	equal(t, reaches(jailtest.ServerAddr, "8"), false)
	for _, addr := range []string{jailtest.HostAddr, jailtest.PrivateAddr, jailtest.LinkLocalAddr, "127.0.0.1", "0.0.0.0", "::ffff:" + jailtest.HostAddr, "::1"} {
		if reaches(addr, "7") {
			t.Errorf("the jail reached %s", addr)
		}
	}
	// The jail's own address is not the outside, and the outside answers no ping.
	equal(t, sh(t, j, `python3 -c '
import select, socket
server = socket.create_server(("172.17.0.2", 7))
print(socket.create_connection(server.getsockname()).getsockname() == server.accept()[1])
for address in "172.17.0.2", "`+jailtest.ServerAddr+`":
    ping = socket.socket(type=socket.SOCK_DGRAM, proto=socket.IPPROTO_ICMP)
    ping.sendto(bytes([8, 0, 0, 0, 0, 0, 0, 1]), (address, 0))
    print(bool(select.select([ping], [], [], 0.5)[0]))'`), "True\nTrue\nFalse\n")
	eventually(t, "no connection is counted", func() bool { return j.Network().Connections() == 0 })

	stream := func(reader string) {
		before := received.Load()
		sh(t, j, "rm -f /cut; exec 3<>/dev/tcp/"+jailtest.ServerAddr+"/7; ("+reader+" & cat /dev/zero >&3; touch /cut) >/dev/null 2>&1 &")
		eventually(t, "bytes flow", func() bool { return received.Load() > before+16<<10 })
	}
	bytesStop := func() bool {
		before := received.Load()
		time.Sleep(200 * time.Millisecond)
		return received.Load() == before
	}

	// A frozen jail's kernel still holds bytes to send. They must not get out.
	stream("cat <&3")
	check(t, ceiling.Freeze())
	eventually(t, "bytes stop", bytesStop)
	factory.ResetConnections()
	check(t, ceiling.Thaw())
	sh(t, j, "until [ -e /cut ]; do sleep 0.01; done")

	// Nor may the bytes that the host's kernel holds, here because nobody reads the echo.
	stream("true")
	eventually(t, "bytes stop", bytesStop)
	equal(t, hostHasUnsentBytes(t), true)
	factory.ResetConnections()
	eventually(t, "they are discarded", func() bool { return !hostHasUnsentBytes(t) })
	sh(t, j, "until [ -e /cut ]; do sleep 0.01; done")

	stream("cat <&3")
	check(t, j.Network().SetPolicy(policyFor("203.0.113.0/24")))
	sh(t, j, "until [ -e /cut ]; do sleep 0.01; done")
	equal(t, reaches(jailtest.ServerAddr, "7"), false)
	check(t, j.Network().SetPolicy(egress.Policy{}))
	equal(t, reaches("echo.test", "7"), false)
	equal(t, sh(t, j, jailtest.TimesOutScript), "timed out\n")
	check(t, j.Network().SetPolicy(policyFor(jailtest.ServerAddr+"/32")))
	equal(t, reaches("echo.test", "7"), true)

	// The test's resolver gives the server's address for every name.
	byName := func(name string) {
		check(t, j.Network().SetPolicy(egress.Policy{}))
		policy := policyFor("0.0.0.0/0")
		policy.Allow, policy.Names = nil, []string{name}
		check(t, j.Network().SetPolicy(policy))
	}
	byName("*.echo.test")
	equal(t, reaches("other.test", "7"), false)
	equal(t, reaches(jailtest.ServerAddr, "7"), false)
	equal(t, reaches("a.echo.test", "7"), true)
	byName("echo.test")
	equal(t, reaches(jailtest.ServerAddr, "7"), true) // as a fork would, whose parent had looked it up
	equal(t, reaches("a.echo.test", "7"), false)

	service := policyFor("0.0.0.0/0")
	service.Services = []netip.AddrPort{netip.MustParseAddrPort(jailtest.HostAddr + ":7")}
	check(t, j.Network().SetPolicy(service))
	equal(t, reaches(jailtest.HostAddr, "7"), true)
}

// hostHasUnsentBytes looks at every TCP socket of the test's own namespace, closed ones included.
func hostHasUnsentBytes(t *testing.T) bool {
	sockets, err := netlink.SocketDiagTCP(unix.AF_INET)
	check(t, err)
	return slices.ContainsFunc(sockets, func(s *netlink.Socket) bool {
		return s.ID.Destination.String() == jailtest.ServerAddr && s.WQueue > 0
	})
}

func TestDial(t *testing.T) {
	j := jailtest.Start(t)
	if _, err := j.Network().Dial(t.Context(), 80); err == nil {
		t.Fatal("connected to nothing")
	}
	sh(t, j, `python3 -c '
import os, socket
s = socket.create_server(("::1", 80), family=socket.AF_INET6)
if os.fork() == 0:
    os.closerange(0, 3)
    c = s.accept()[0]
    c.sendall(c.makefile("rb").read().upper())'`)
	conn, err := j.Network().Dial(t.Context(), 80)
	check(t, err)
	equal(t, j.Network().Connections(), 1)
	_, err = conn.Write([]byte("hello"))
	check(t, err)
	check(t, conn.(interface{ CloseWrite() error }).CloseWrite())
	answer, err := io.ReadAll(conn)
	check(t, err)
	equal(t, string(answer), "HELLO")
	check(t, conn.Close())
	equal(t, j.Network().Connections(), 0)
}
