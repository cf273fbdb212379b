package sandbox

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// growInKernel takes 200 MiB through system calls, which fail at a bare v1 limit where a page fault would wait.
const growInKernel = `python3 -c '
import mmap
zero, heap = open("/dev/zero", "rb", 0), []
for i in range(200):
    heap.append(mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE))
    assert zero.readinto(heap[i]) == 1 << 20
    heap[i][:] = bytes([i + 1]) * (1 << 20)
print(all(m[-1] == i + 1 for i, m in enumerate(heap)))
input()'`

// Four sandboxes want more than the ceiling between them. Nobody parks any until
// all have stalled, and each must still finish with the right answer.
func testCeilingStalls(t *testing.T, y *yard) {
	const ceiling = 600 << 20
	y = y.another(t, ceiling, Config{})
	var boxes []box
	var ready sync.WaitGroup
	for range 4 {
		b := y.create(t, &api.Spec{StillBetweenCalls: new(true)})
		boxes = append(boxes, b)
		// Each keeps its memory until it is given a line.
		req := &api.ExecRequest{Target: key("grow"), Script: growInKernel, KeepStdin: true, Background: true}
		ready.Go(func() { b.must(req) })
	}
	ready.Wait()
	eventually(t, "the guard has let them crawl to a halt", func() bool {
		memory, err := y.cfg.Ceiling.Memory()
		check(t, err)
		return float64(memory.Private) > crawlBelow*ceiling
	})
	time.Sleep(200 * time.Millisecond)
	for _, b := range boxes {
		check(t, b.Park(t.Context()))
	}
	for _, b := range boxes {
		if err := b.commands.Input(t.Context(), &api.InputRequest{Command: "grow", Data: []byte("\n")}); err != nil {
			t.Error(err) // its output says why it has ended
		}
		r := b.attach("grow")
		equal(t, r.out()+r.stderr.String(), "True\n")
	}
}

// A small sandbox grows until a host that others have nearly filled must freeze them all. They are interrupted, and
// it is not. It is within its limit, so its deadline stops too.
func testTippingAHostOver(t *testing.T, y *yard) {
	const ceiling = 600 << 20
	const hold = `python3 -c 'heap = b"x" * (%d << 20); open("/ready", "w"); input()'`
	y = y.another(t, ceiling, Config{})
	start := func(b box, mib int, timeout *durationpb.Duration) {
		b.must(&api.ExecRequest{Target: key("k"), Script: fmt.Sprintf(hold, mib), KeepStdin: true, Background: true, Timeout: timeout})
	}
	finish := func(b box) *api.Stalled {
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
		exit := b.attach("k").exit
		equal(t, exit.Code, 0)
		return exit.Stalled
	}
	var others []box
	for range 3 {
		b := y.create(t, nil)
		start(b, 150, nil)
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
		b.Resources.Memory() // as the governor would
		others = append(others, b)
	}
	time.Sleep(3 * growthFade)
	grower := y.create(t, nil)
	start(grower, 150, durationpb.New(time.Minute))
	eventually(t, "they have been frozen for long", func() bool {
		return y.Stalls().Stalled(2*stall.Tolerated) != ""
	})
	check(t, others[0].Park(t.Context()))
	if stalled := finish(grower); stalled.Interrupted || stalled.QueueUs < 1e6 || stalled.OwnUs > 0 {
		t.Errorf("the one that grew: %v", stalled)
	}
	if stalled := finish(others[1]); !stalled.Interrupted {
		t.Errorf("one that did not: %v", stalled)
	}
}

// With no guard at all, sandboxes reach the hard limit. Each must give the right answer or be lost, and say nothing else.
func testOverrun(t *testing.T, y *yard) {
	y = y.another(t, 300<<20, Config{})
	y.stop()
	bystander := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 32}})
	_, err := bystander.exec(&api.ExecRequest{Script: "tail /dev/zero"})
	wantKind(t, err, api.OutOfMemory)
	var boxes []box
	for range 4 {
		b := y.create(t, nil)
		boxes = append(boxes, b)
		b.must(&api.ExecRequest{Target: key("grow"), Script: "read; " + growInKernel + "; echo survived", KeepStdin: true, Background: true})
	}
	line := &api.InputRequest{Command: "grow", Data: []byte("\n")}
	for _, b := range boxes {
		_ = b.commands.Input(t.Context(), line) // a loss is told again below
	}
	eventually(t, "a process is killed", func() bool {
		return slices.ContainsFunc(boxes, func(b box) bool {
			r := b.current()
			return r == nil || r.jail.Cgroup().OOMKills() > 0
		})
	})
	lost := 0
	for _, b := range boxes {
		r := &result{}
		err := cmp.Or(b.commands.Input(t.Context(), line), b.commands.Attach(t.Context(), &api.AttachRequest{Command: "grow"}, r.take))
		said := r.out() + r.stderr.String()
		if api.KindOf(err) == api.SandboxLost && strings.Contains(err.Error(), "out of memory") && strings.HasPrefix("True\n", said) {
			lost++
		} else if err != nil || said != "True\nsurvived\n" {
			t.Errorf("got %q and %v", said, err)
		}
	}
	if lost == 0 {
		t.Error("no sandbox was lost with its process")
	}
	equal(t, bystander.sh("echo fine"), "fine\n")
}

// noticeStalls counts the calls that a bare freeze would cut short or fail.
const noticeStalls = `python3 -c '
import ctypes, os, select, threading
libc, zero, poller, (source, sink) = ctypes.CDLL(None), open("/dev/zero", "rb", 0), select.epoll(), os.pipe()
block, noticed = bytearray(4 << 20), []
def repeat(name, works):
    while not os.path.exists("/stop"):
        if not works(): noticed.append(name)
def drain():
    while os.read(source, 1 << 16): pass
threading.Thread(target=drain, daemon=True).start()
threads = [threading.Thread(target=repeat, args=call) for call in {
    "read": lambda: zero.readinto(block) == len(block),
    "write": lambda: os.write(sink, block) == len(block),
    "wait": lambda: libc.epoll_wait(poller.fileno(), bytes(12), 1, 20) == 0}.items()]
for thread in threads: thread.start()
open("/ready", "w")
for thread in threads: thread.join()
print(noticed)'`

func testStallsGoUnnoticed(t *testing.T, y *yard) {
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Script: noticeStalls, Background: true})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	j := b.current().jail
	for i := range 60 {
		j.Freeze(i%2 == 0)
		time.Sleep(15 * time.Millisecond)
	}
	b.sh("touch /stop")
	r := b.attach("k")
	equal(t, r.out()+r.stderr.String(), "[]\n")
}

// Discarding restored memory has us run calls in the thread. A stall in the middle of those kept the next thaw from restarting calls.
func testStallsAmidDiscards(t *testing.T, y *yard) {
	const discards = `
heap = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
heap.write(b"x" * len(heap))
start = ctypes.addressof(ctypes.c_char.from_buffer(heap))
blocks = iter(range(0, len(heap), 128 << 10))
def discard():
    at = next(blocks, 0)
    return libc.madvise(ctypes.c_void_p(start + at), 128 << 10, mmap.MADV_DONTNEED) == 0 and heap[at] == 0
open("/filled", "w")
input()
threads = [threading.Thread(target=repeat, args=("discard", discard))] + `
	script := strings.NewReplacer("import ", "import mmap, ", "\nthreads = ", discards).Replace(noticeStalls)
	b := y.create(t, &api.Spec{StillBetweenCalls: new(true)})
	b.must(&api.ExecRequest{Target: key("k"), Script: script, KeepStdin: true, Background: true})
	b.sh("until [ -e /filled ]; do sleep 0.02; done")
	check(t, b.Park(t.Context()))
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
	j := b.current().jail
	for i := range 100 {
		j.Freeze(i%2 == 0)
		time.Sleep(10 * time.Millisecond)
	}
	b.sh("until [ -e /ready ]; do sleep 0.02; done; touch /stop")
	r := b.attach("k")
	equal(t, r.out()+r.stderr.String(), "[]\n")
}
