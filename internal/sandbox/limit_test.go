package sandbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

// interludes are the things that take a sandbox's memory out of its cgroup.
var interludes = map[string]func(b box, y *yard) box{
	"nothing": func(b box, _ *yard) box { return b },
	"a park": func(b box, _ *yard) box {
		check(b.t, b.Park(b.t.Context()))
		return b
	},
	"an offload": func(b box, _ *yard) box {
		b.offloadWhenIdle()
		return b
	},
	"a pause": func(b box, y *yard) box {
		root := b.snapshot()
		b.Destroy()
		return y.start(b.t, root, Options{Spec: b.spec})
	},
}

// obey runs each line of Python that it is sent, and then says so.
const obey = `exec python3 -c '
import hashlib, os, time
heap = []
while True:
    exec(open("/in").read())
    with open("/out", "w") as out: print("done", file=out)
'`

func (y *yard) startObeying(t *testing.T, limitMiB uint64) box {
	b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: limitMiB}})
	b.sh("mkfifo /in /out")
	b.must(&api.ExecRequest{Target: key("python"), Script: obey, Background: true})
	return b
}

func (b box) tell(python string) { b.sh(fmt.Sprintf("echo '%s' >/in", python)) }

func testMemoryLimitCountsAllMemory(t *testing.T, y *yard) {
	const grow = "heap.append(os.urandom(48 << 20))"
	for name, interlude := range interludes {
		t.Run(name, func(t *testing.T) {
			b := y.startObeying(t, 128)
			for range 2 {
				b.tell(grow)
				equal(t, b.sh("cat /out"), "done\n")
				b = interlude(b, y)
			}
			b.tell(grow + "; time.sleep(20); os._exit(0)")
			wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "python"}, (&result{}).take), api.OutOfMemory)
			equal(t, b.sh("echo fine"), "fine\n")
		})
	}
}

func testMemoryLimitKillsNobodyWithinIt(t *testing.T, y *yard) {
	steps := []string{
		"heap = bytearray(96 << 20); heap[::4096] = bytes([1]) * (96 << 8)",
		"for at in range(0, len(heap), 8192): heap[at:at + 4096] = os.urandom(4096)",
		"for at in range(0, len(heap), 4096): heap[at:at + 4096] = os.urandom(4096)",
		// Children that only read share their parent's memory.
		strings.Join([]string{
			"children = [os.fork() or hashlib.sha1(heap) and time.sleep(0.5) or os._exit(0) for _ in range(4)]",
			"assert [os.waitpid(child, 0)[1] for child in children] == [0] * 4",
		}, "; "),
		"del heap; heap = os.urandom(96 << 20)",
	}
	for name, interlude := range interludes {
		t.Run(name, func(t *testing.T) {
			b := y.startObeying(t, 128)
			for _, step := range steps {
				b.tell(step)
				equal(t, b.sh("timeout 60 cat /out"), "done\n")
				b = interlude(b, y)
			}
		})
	}
}

// The kernel charges the daemon for the page tables behind the zeros that the pager maps.
func testPageTablesAreLimited(t *testing.T, y *yard) {
	b, neighbour := y.startObeying(t, 128), y.create(t, nil)
	b.tell("import mmap; area = mmap.mmap(-1, 8 << 20, mmap.MAP_PRIVATE | 0x4000); area.write(os.urandom(8 << 20))") // MAP_NORESERVE
	equal(t, b.sh("cat /out"), "done\n")
	b = interludes["a pause"](b, y)
	b.tell("area.resize(1 << 30); area[::2 << 20]")
	equal(t, b.sh("cat /out"), "done\n")
	b.tell("time.sleep(1); area.resize(16 << 30); area[::2 << 20]; os._exit(0)")
	wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "python"}, (&result{}).take), api.OutOfMemory)
	equal(t, neighbour.sh("echo fine"), "fine\n")
}

// Children of a restored process raise the cgroup's limit, as each may need its own copy of the changed pages.
func testSharedMemoryCounts(t *testing.T, y *yard) {
	b := y.startObeying(t, 128)
	for _, step := range []string{"heap = bytearray(os.urandom(40 << 20))", "heap[: 20 << 20] = os.urandom(20 << 20)"} {
		b.tell(step)
		equal(t, b.sh("cat /out"), "done\n")
		b = interludes["a pause"](b, y)
	}
	b.tell("[os.fork() or os._exit(time.sleep(60) or 0) for _ in range(40)]")
	equal(t, b.sh("cat /out"), "done\n")
	b.tell(`fd = os.memfd_create("x"); [(os.write(fd, bytes(1 << 20)), time.sleep(0.002)) for _ in range(400)]; time.sleep(20); os._exit(0)`)
	wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "python"}, (&result{}).take), api.OutOfMemory)
}

// startForked returns a sandbox of 128 MiB whose Python has 20 MiB of changed pages in the pager, and 30 children
// that each evaluate an expression and then wait. The pager gives a copy of those pages to each child that reads them.
func (y *yard) startForked(t *testing.T, inChild string) box {
	b := y.startObeying(t, 128)
	for _, step := range []string{"heap = bytearray(os.urandom(40 << 20))", "heap[: 20 << 20] = os.urandom(20 << 20)"} {
		b.tell(step)
		equal(t, b.sh("cat /out"), "done\n")
		b = interludes["a pause"](b, y)
	}
	patience := jailtest.Patience(2 * time.Minute).Seconds() // 300,000 faults, on the few cores of a lane
	b.tell(fmt.Sprintf(`r, w = os.pipe(); children = [os.fork() or (%s, os.write(w, b"x"), time.sleep(%.0f), os._exit(0)) for _ in range(30)]; `+
		"[os.read(r, 1) for _ in children]", inChild, patience*5/3))
	equal(t, b.sh(fmt.Sprintf("timeout %.0f cat /out", patience)), "done\n")
	return b
}

// pageTableHolder takes 400 MiB of page tables, and nothing else.
const pageTableHolder = `python3 -c '
import mmap, time
area = mmap.mmap(-1, 200 << 30, mmap.MAP_PRIVATE | 0x4000)
area.madvise(mmap.MADV_NOHUGEPAGE)
area[::2 << 20]
time.sleep(20)
print("survived")'`

func testForksRaiseNoLimit(t *testing.T, y *yard) {
	for name, script := range map[string]string{
		"page tables": pageTableHolder,
		"a memfd":     `python3 -c 'import os; os.posix_fallocate(os.memfd_create("x"), 0, 400 << 20); print("survived", flush=True); os._exit(0)'`,
	} {
		t.Run(name, func(t *testing.T) {
			b := y.startForked(t, "0")
			r, err := b.exec(&api.ExecRequest{Script: script})
			wantKind(t, err, api.OutOfMemory)
			equal(t, r.out(), "")
		})
	}
}

func testAllowanceEndsWithTheCopies(t *testing.T, y *yard) {
	b := y.startForked(t, "hashlib.sha1(heap)")
	b.tell("[(os.kill(child, 9), os.waitpid(child, 0)) for child in children]")
	equal(t, b.sh("cat /out"), "done\n")
	r, err := b.exec(&api.ExecRequest{Script: pageTableHolder})
	wantKind(t, err, api.OutOfMemory)
	equal(t, r.out(), "")
}
