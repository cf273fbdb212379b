package sandbox

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// forkReaders has Python fork 8 workers, each of which hashes heap whenever askReaders runs.
const (
	forkReaders  = `import itertools; want, (go, tell), (hear, say) = hashlib.sha1(heap).digest(), os.pipe(), os.pipe(); ` + startReaders
	startReaders = `workers = [os.fork() or ` + reader + ` for _ in range(8)]`
	// These are grandchildren, so that the pager does not know them for workers.
	startOrphans = `workers = [os.waitpid(os.fork() or os.fork() and os._exit(0) or ` + reader + `, 0) for _ in range(8)]`
	reader       = `[os.read(go, 1) and os.write(say, b"%d" % (hashlib.sha1(heap).digest() == want)) and time.sleep(0.5) for _ in itertools.count()]`
	askReaders   = `os.write(tell, bytes(8)); assert all(os.read(hear, 1) == b"1" for _ in workers)`
	countLiving  = `ps -C python3 -o stat= | grep -vc Z`
)

func (b box) have(python string) {
	b.t.Helper()
	b.tell(python)
	equal(b.t, b.sh("timeout 120 cat /out"), "done\n")
}

func testForkedWorkersStayWithinTheLimit(t *testing.T, y *yard) {
	for name, heap := range map[string]string{
		"anonymous": "heap = os.urandom(32 << 20)",
		"a file":    `import mmap; f = open("/data", "w+"); f.truncate(32 << 20); heap = mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE); heap.write(os.urandom(32 << 20))`,
	} {
		t.Run(name, func(t *testing.T) {
			b := y.startObeying(t, 128)
			b.have(heap)
			b.have(forkReaders)
			for _, interlude := range []string{"an offload", "a pause", "a park"} {
				b = interludes[interlude](b, y)
				b.have(askReaders)
				equal(t, b.sh(countLiving), "9\n")
			}
		})
	}
}

// startLateReaders returns a sandbox whose workers were forked after an offload. Each gets a copy of what it reads, and
// the host is too small for those.
func (y *yard) startLateReaders(t *testing.T, cfg Config) box {
	b := y.another(t, 300<<20, cfg).startObeying(t, 128)
	b.have("heap = os.urandom(64 << 20)")
	b.have(strings.TrimSuffix(forkReaders, "; "+startReaders))
	b.offloadWhenIdle()
	b.have(startOrphans)
	return b
}

func testCopiesAreDroppedBeforeTheyFillTheHost(t *testing.T, y *yard) {
	b := y.startLateReaders(t, Config{})
	for range 2 {
		b.have(askReaders)
	}
	equal(t, b.sh(countLiving), "9\n")
}

func testAKillForCopiesIsALoss(t *testing.T, y *yard) {
	var offloaded atomic.Bool
	b := y.startLateReaders(t, Config{AdmitCapture: func(uint64) (func(), error) {
		if offloaded.Swap(true) {
			return nil, api.Errorf(api.Refused, "the disk is full, so the copies stay")
		}
		return func() {}, nil
	}})
	_, err := b.exec(&api.ExecRequest{Script: fmt.Sprintf("echo '%s' >/in; until [ $(%s) -lt 9 ]; do sleep 0.1; done", askReaders, countLiving)})
	wantLostForMemory(t, err)
}

func testAKillDuringACaptureIsALoss(t *testing.T, y *yard) {
	b := y.startObeying(t, 64)
	b.have(`import ctypes, mmap; area = mmap.mmap(-1, 128 << 20, mmap.MAP_PRIVATE); print(ctypes.addressof(ctypes.c_char.from_buffer(area)), file=open("/address", "w"), flush=True)`)
	var address uint64
	_, err := fmt.Sscan(b.sh("cat /address"), &address)
	check(t, err)
	children, err := tracee.ReadFile(b.current().jail.PID(), fmt.Sprintf("task/%d/children", b.current().jail.PID()))
	check(t, err)
	var python int
	_, err = fmt.Sscan(children, &python)
	check(t, err)

	ctx, cancel := b.bind(context.Background())
	defer cancel()
	check(t, b.acquire(ctx, wholeGate))
	c, _ := b.captures.capture(ctx, func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
		f, err := b.captures.freeze(ctx, b.current(), sink, false)
		check(t, err)
		defer f.thaw()
		check(t, f.readAll(ctx, false, process.CaptureOptions{RunsOn: true}))
		_ = tracee.WriteMemory(python, address, make([]byte, 128<<20)) // it is killed before the end
		f.thaw()
		return f.write(ctx)
	})
	if b.gate.Release(wholeGate); c != nil {
		c.Release()
	}
	wantLostForMemory(t, b.Err())
}

// fillToTheLimit starts 100 processes, and has one more take all that is left. It learns how much from others that are killed.
const fillToTheLimit = `for _ in $(seq 100); do sleep 1000 & done; exec python3 -uc '
import mmap, os, sys
progress, most = mmap.mmap(-1, 8), 1 << 30
with open("/data", "w") as f: f.truncate(most)
while True:
    if not os.fork():
        area = mmap.mmap(os.open("/data", os.O_RDONLY), most, mmap.MAP_PRIVATE)
        for at in range(0, most, 4096): area[at] = 1; progress[:] = at.to_bytes(8, "little")
        print("full"); input(); print(sum(area[::4096]) == most >> 12); os._exit(0)
    if not os.wait()[1]: break
    most = int.from_bytes(progress, "little") - (256 << 10)'`

// What a capture or a restore takes in each process must not get one killed.
func testASandboxAtItsLimitIsSaved(t *testing.T, y *yard) {
	b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 96}})
	b.must(&api.ExecRequest{Target: key("fill"), Script: fillToTheLimit, KeepStdin: true, Background: true})
	awaitOutput := func(want string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		r := &result{}
		_ = b.commands.Attach(ctx, &api.AttachRequest{Command: "fill"}, func(e *api.ExecEvent) error {
			if _ = r.take(e); strings.HasSuffix(r.out(), want) {
				cancel()
			}
			return nil
		})
		equal(t, strings.HasSuffix(r.out(), want), true)
	}
	awaitOutput("full\n")
	for range 3 {
		b.snapshot()
	}
	// The limiter may count it at any time from now on.
	count := func() {
		t.Helper()
		_, _, err := b.current().limiter.Count(b.Resources.memoryLimit().Bytes())
		check(t, err)
		equal(t, b.current().limiter.OwnKills(), 0)
	}
	check(t, b.OffloadNow(t.Context()))
	count()
	b = b.move(y)
	count()
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "fill", Data: []byte("\n")}))
	awaitOutput("True\n")
}

// A restore cannot share these pages again. The copies that it makes are not the program's.
func testCopiesOfARestoreDoNotCount(t *testing.T, y *yard) {
	const (
		inFile    = `f = open("/data", "w+"); f.truncate(64 << 20); heap = mmap.mmap(f.fileno(), 48 << 20, mmap.MAP_PRIVATE)`
		anonymous = `heap = mmap.mmap(-1, 48 << 20, mmap.MAP_PRIVATE)`
		// A mapping above it keeps it from growing in place.
		moves  = `(others.append(mmap.mmap(-1, 49 << 20)), heap.resize(len(heap) + (1 << 20)))`
		writes = `[heap.write(os.urandom(4096)) and 0 for _ in range(512)] and 0`
	)
	for name, c := range map[string]struct{ heap, betweenForks string }{
		"a file that moves": {inFile, moves}, "a heap that moves": {anonymous, moves}, "a chain": {inFile, writes},
	} {
		t.Run(name, func(t *testing.T) {
			b := y.startObeying(t, 128)
			b.have("import mmap, signal; others = []; " + c.heap + "; [heap.write(os.urandom(1 << 20)) for _ in range(48)]; heap.seek(0)")
			count := map[string]int{moves: 5, writes: 15}[c.betweenForks]
			b.have(fmt.Sprintf("workers = [(os.fork() or signal.pause(), %s) for _ in range(%d)]", c.betweenForks, count))
			for _, interlude := range []string{"nothing", "a pause", "a park", "a pause"} {
				b = interludes[interlude](b, y)
				b.have("more = os.urandom(8 << 20); time.sleep(0.3); del more")
				equal(t, b.sh(countLiving), fmt.Sprintln(count+1))
			}
			// The limit still holds.
			b.must(&api.ExecRequest{Background: true, Script: `python3 -c 'import time; heap = b"x" * (110 << 20); time.sleep(600)'`})
			eventually(t, "a process is killed", func() bool { return b.current().limiter.Kills() > 0 })
		})
	}
}
