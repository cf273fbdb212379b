package sandbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// interludes are the things that take a sandbox's memory out of its cgroup.
var interludes = map[string]func(b box, y *yard) box{
	"nothing": func(b box, _ *yard) box { return b },
	"a park": func(b box, _ *yard) box {
		check(b.t, b.Park(b.t.Context()))
		return b
	},
	"an offload": func(b box, _ *yard) box {
		b.shedWhenIdle()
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
			wantKind(t, b.Attach(t.Context(), &api.AttachRequest{Command: "python"}, (&result{}).take), api.OutOfMemory)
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
