package fds_test

import (
	"context"
	"flag"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

var cycles = flag.Int("cycles", 12, "how often the busy programs are stopped")

func TestSandboxes(t *testing.T) {
	y := newYard(t)
	run := func(name string, test func(*testing.T, box)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y.start(t, y.root))
		})
	}
	// The machine's list of locks skips entries while others change it. Here it skips them all, before the other cases begin.
	t.Run("a lock that the machine does not list", func(t *testing.T) {
		check(t, unix.Mount("/dev/null", "/proc/locks", "", unix.MS_BIND, ""))
		defer func() { check(t, unix.Unmount("/proc/locks", unix.MNT_DETACH)) }()
		testCase(t, y.start(t, y.root), "leftovers.refuses_a_mappings_lock_behind_another")
	})
	for name := range strings.FieldsSeq(y.start(t, y.root).sh("python3 /guest/guest.py")) {
		run(name, func(t *testing.T, b box) { testCase(t, b, name) })
	}
	run("empty datagram seen before", testEmptyDatagramSeenBefore)
	run("datagrams behind an error", testDatagramsBehindAnError)
	run("error queue", testErrorQueueIsLeftAlone)
	run("outside connection", testOutsideConnection)
	run("mapped again", testMappedAgain)
	run("watched stat", testWatchedStatOfReapedProcess)
	for script, cycles := range map[string]int{"streams.py": *cycles, "requests.py": *cycles, "connects.py": 8 * *cycles} {
		run("busy "+script, func(t *testing.T, b box) { testBusy(t, b, script, cycles) })
	}
	small := *y
	small.spec = proto.CloneOf(y.spec)
	small.spec.Limits = &api.Limits{DiskMb: 64}
	t.Run("full disk", func(t *testing.T) {
		t.Parallel()
		testWakeOnFullDisk(t, small.start(t, y.root))
	})
	t.Run("full directory", func(t *testing.T) {
		t.Parallel()
		testWakeInFullDirectory(t, small.start(t, y.root))
	})
}

// testCase runs a case of testdata/guest.py. It must pass in the sandbox that was captured, and in its descendant.
func testCase(t *testing.T, b box, name string) {
	command := b.background("python3 /guest/guest.py " + name + " || mkdir -p /tmp/ready")
	b.await("test -e /tmp/ready")
	survivors := map[string]box{"original": b}
	if strings.Contains(name, "refuses_") {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := b.Snapshot(ctx); api.KindOf(err) != api.Uncapturable {
			t.Errorf("snapshot gave %v", err)
		}
	} else {
		survivors["descendant"] = b.descendant()
	}
	for which, b := range survivors {
		b.sh("mkdir /tmp/go")
		if got := b.wait(command); got != "passed" {
			t.Errorf("in the %s:\n%s", which, got)
		}
	}
}

// testBusy stops programs at arbitrary points of their traffic, in every way that a sandbox is stopped.
func testBusy(t *testing.T, b box, script string, cycles int) {
	command := b.background("python3 /guest/" + script)
	b.await("test -e /tmp/ready")
	for cycle := range cycles {
		time.Sleep(rand.N(20 * time.Millisecond))
		switch cycle % 3 {
		case 0:
			c, err := b.Snapshot(t.Context())
			check(t, err)
			c.Release()
		case 1:
			check(t, b.Park(t.Context()))
			check(t, b.Wake(t.Context()))
		case 2:
			c, err := b.Stop(t.Context())
			check(t, err)
			b.Destroy()
			b = b.yard.start(t, c.Root)
			c.Release()
		}
	}
	b.sh("mkdir /tmp/go")
	if got := b.wait(command); got != "passed" {
		t.Error(got)
	}
}

// A second capture would not see it.
func testEmptyDatagramSeenBefore(t *testing.T, b box) {
	b.background("python3 /guest/guest.py sockets.keeps_empty_datagrams")
	b.await("test -e /tmp/ready")
	b.snapshot()
	if _, err := b.Snapshot(t.Context()); api.KindOf(err) != api.Uncapturable {
		t.Errorf("snapshot gave %v", err)
	}
}

func testDatagramsBehindAnError(t *testing.T, b box) {
	command := b.background("python3 /guest/guest.py strays.refuses_a_snapshot_of_datagrams_behind_an_error")
	b.await("test -e /tmp/ready")
	check(t, b.Park(t.Context()))
	check(t, b.Wake(t.Context()))
	c, err := b.Stop(t.Context())
	check(t, err)
	defer c.Release()
	b.Destroy()
	b = b.yard.start(t, c.Root)
	b.sh("mkdir /tmp/go")
	if got := b.wait(command); got != "passed" {
		t.Error(got)
	}
}

// No restore could fill it again.
func testErrorQueueIsLeftAlone(t *testing.T, b box) {
	command := b.background("python3 /guest/guest.py strays.refuses_datagrams_behind_an_error_queue")
	b.await("test -e /tmp/ready")
	if err := b.Park(t.Context()); api.KindOf(err) != api.Uncapturable {
		t.Errorf("park gave %v", err)
	}
	b.sh("mkdir /tmp/go")
	if got := b.wait(command); got != "passed" {
		t.Error(got)
	}
}

func testWakeOnFullDisk(t *testing.T, b box) {
	b.background(`python3 -c '
import os, socket, tempfile, time
server, client = socket.create_server("/tmp/socket", family=socket.AF_UNIX), socket.socket(socket.AF_UNIX)
client.connect("/tmp/socket")
accepted, unlinked = server.accept(), tempfile.TemporaryFile(buffering=0)
unlinked.write(b"x" * 99999)
os.mkdir("/tmp/ready")
time.sleep(999)'`)
	b.await("test -e /tmp/ready")
	b.sh("cd /tmp; ! cat /dev/zero >filler; for ((i = 0; ; i++)); do mkdir d$i || break; done")
	check(t, b.Park(t.Context()))
	b.sh("pgrep python3")
}

// An unlinked file is made again under a name, for which its directory needs one more block than the park has freed.
func testWakeInFullDirectory(t *testing.T, b box) {
	b.background("mkdir /tmp/own; cd /tmp/own; exec 3>a-long-name; head -c 99999 /dev/urandom >&3; rm a-long-name; mkdir /tmp/ready; exec sleep 999")
	b.await("test -e /tmp/ready")
	b.sh("cd /tmp; ! cat /dev/zero >filler; for ((i = 0; ; i++)); do mkdir d$i || break; done; for ((i = 0; ; i++)); do true >own/$i || break; done")
	check(t, b.Park(t.Context()))
	b.sh("test $(wc -c </proc/$(pgrep -fx 'sleep 999')/fd/3) = 99999; ! mkdir /tmp/more")
}

func testOutsideConnection(t *testing.T, b box) {
	command := b.background(`python3 -c '
import os, socket, time
server = socket.create_server(("", 8000))
os.mkdir("/tmp/listening")
s = server.accept()[0]
s.recv(1, socket.MSG_PEEK)
os.mkdir("/tmp/ready")
while not os.path.exists("/tmp/go"): time.sleep(0.01)
print(s.recv(9))
try: s.send(b"reply")
except ConnectionResetError: print("reset")'`)
	b.await("test -e /tmp/listening")
	conn, err := b.Dial(t.Context(), 8000)
	check(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte("hello"))
	check(t, err)
	b.await("test -e /tmp/ready")
	for b, want := range map[box]string{b.descendant(): "b'hello'\nreset", b: "b'hello'"} {
		b.sh("mkdir /tmp/go")
		if got := b.wait(command); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if reply, err := io.ReadAll(conn); string(reply) != "reply" {
		t.Errorf("the original's client got %q, %v", reply, err)
	}
}
