package process

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// startServer runs bash, which passes each line of input to a Python process with a heap of that many MiB.
func (w *world) startServer(mib int) *box {
	b := w.start(fmt.Sprintf(`(python3 server.py %d &)
		while read -r line; do exec 3<>/dev/tcp/127.0.0.1/7000; echo "$line" >&3; read -r answer <&3; exec 3<&-; echo "$answer"; done`, mib))
	b.expect("ready")
	return b
}

// sum adds up a field of smaps_rollup over the sandbox's processes.
func (b *box) sum(field string) (bytes uint64) {
	pids, err := childrenOf(b.init)
	check(b, err)
	for _, pid := range pids {
		rollup, err := tracee.ReadFields(pid, "smaps_rollup")
		check(b, err)
		bytes += rollup.Uint(field, 10) << 10
	}
	return bytes
}

func TestForksShareMemoryAndSeeOnlyTheirOwnWrites(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	parent := w.startServer(128)
	want := parent.ask("sum")
	s := parent.capture(true)
	parent.ask("dirty 100")
	first, second := w.fork(s), w.fork(s)
	first.ask("dirty 100")
	if got := second.ask("sum"); got != want {
		t.Errorf("a child has %s, not %s", got, want)
	}
	if first.ask("sum") == want || parent.ask("sum") == want {
		t.Error("writes were lost")
	}
	private := second.sum("Anonymous")
	if t.Log("private bytes:", private); private > 3<<19 {
		t.Errorf("an idle fork holds %d bytes of its own", private)
	}
}

// However scattered their writes, siblings that are paused and resumed still map one file.
func TestResumedSiblingsShareTheirParentsMemory(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.startServer(64).capture(true)
	for _, occasion := range []Occasion{Resuming, Waking} {
		child := w.fork(s)
		child.ask("dirty 5000")
		want := child.ask("sum")
		child = child.move(occasion).move(occasion)
		if child.ask("sum") != want {
			t.Error("the heap changed")
		}
		sibling := w.fork(s)
		sibling.ask("sum")
		if own := child.sum("Private_Clean") + child.sum("Private_Dirty"); own > 40<<20 {
			t.Errorf("on occasion %d it shares too little: %d bytes are its own", occasion, own)
		}
	}
}

// Each amount of writing takes another way through planMemory.
func TestGenerations(t *testing.T) {
	t.Parallel()
	b := newWorld(t).startServer(32)
	for _, occasion := range []Occasion{Forking, Resuming, Waking} {
		for _, count := range []int{0, 1, 200, 200, 1500, 6000, 10} {
			b.ask(fmt.Sprint("dirty ", count))
			want := b.ask("sum")
			if b = b.move(occasion); b.ask("sum") != want {
				t.Fatalf("the heap changed, after %d writes (occasion %d)", count, occasion)
			}
		}
	}
}

func TestRepeatedCapturesOfARunningSandbox(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	b := w.startServer(32)
	for round := range 8 {
		if round == 5 {
			b = b.move(Forking)
		}
		b.ask("dirty 1000")
		want := b.ask("sum")
		child := w.fork(b.capture(true))
		if child.ask("sum") != want {
			t.Fatalf("the heap is wrong in round %d", round)
		}
		child.destroy()
	}
}

// Offloading must free what was written, and mix with captures of every kind.
func TestOffloading(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	b := w.startServer(64)
	for round := range 9 {
		b.ask("dirty 1500")
		want, before := b.ask("sum"), b.sum("Anonymous")
		b.offloadAndEvict()
		if after := b.sum("Anonymous"); round%3 == 0 && before-after < 2<<20 {
			t.Errorf("round %d: it had %d bytes, and still has %d", round, before, after)
		}
		if b.ask("sum") != want {
			t.Fatalf("round %d: the heap changed", round)
		}
		b.ask("dirty 300")
		want = b.ask("sum")
		child := w.fork(b.capture(true))
		if child.ask("sum") != want {
			t.Fatalf("round %d: a child's heap is wrong", round)
		}
		if child.destroy(); round%3 == 2 {
			b = b.move(Occasion(round / 3))
		}
	}
}

// Offloading adds no mappings, and a capture misses no write among the pages that come back.
func TestWritesAreTrackedAmongOffloadedPages(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	b := w.startServer(64).move(Forking)
	for round := range 6 {
		if round%3 == 0 {
			b.ask("dirty 3000")
			b.offloadAndEvict()
		}
		b.ask("dirty 1000")
		want := b.ask("sum")
		frozen, err := b.Freeze(b.Context())
		check(t, err)
		for _, p := range frozen.processes {
			maps, err := tracee.ReadSmaps(p.pid)
			check(t, err)
			if len(maps) > 200 {
				t.Errorf("round %d: a process has %d mappings", round, len(maps))
			}
		}
		frozen.Thaw()
		child := w.fork(b.capture(true))
		if child.ask("sum") != want {
			t.Fatalf("round %d: a child's heap is wrong", round)
		}
		child.destroy()
	}
}

// However much a sandbox has scattered over its base, it comes back holding little.
func TestScatteredChangesAreNotCopied(t *testing.T) {
	t.Parallel()
	b := newWorld(t).startServer(64).move(Forking)
	b.ask("dirty 5000")
	want := b.ask("sum")
	for _, occasion := range []Occasion{Forking, Resuming, Waking} {
		b = b.move(occasion)
		b.ask("hello")
		if own := b.sum("Anonymous"); own > 6<<20 {
			t.Errorf("on occasion %d it holds %d bytes", occasion, own)
		}
		if b.ask("sum") != want {
			t.Fatalf("the heap changed on occasion %d", occasion)
		}
		// Reading it all adds only the pager's copies, which are not the program's and can be dropped.
		copied, err := b.EnforceLimit(t.Context(), 1<<40, nil, func() {})
		check(t, err)
		if own := b.sum("Anonymous") - copied; own > 6<<20 {
			t.Errorf("on occasion %d it holds %d bytes after reading", occasion, own)
		}
	}
}

// A page that is written and ends as it began costs neither disk nor storage, and a small change costs no disk.
func TestSmallChangesCostLittle(t *testing.T) {
	t.Parallel()
	const heap = 32 << 20
	w := newWorld(t)
	parent := w.start(fmt.Sprintf(`exec python3 -uc '
import hashlib, os, sys
heap = bytearray(os.urandom(%d))
print("ready")
for line in sys.stdin:
    for at in range(0, len(heap), 4096): heap[at] ^= int(line)
    print(hashlib.sha1(heap).hexdigest())'`, heap))
	parent.expect("ready")
	s := parent.capture(true)
	b := w.fork(s)
	first := b.ask("0")
	changed, err := snapshot.Diff(t.Context(), w.env.Chunks, s.Memory[0], b.capture(true).Memory[0])
	check(t, err)
	var stored int64
	for _, r := range changed {
		stored += r.Length
	}
	b.ask("0")
	if b.offload(); stored > heap/16 || b.memory.OffloadedBytes() > heap/16 {
		t.Errorf("unchanged pages took %d bytes in a capture, and %d offloaded", stored, b.memory.OffloadedBytes())
	}
	second := b.ask("1")
	if b.offloadAndEvict(); b.memory.DiskBytes() > heap/16 || b.memory.OffloadedBytes() < heap || b.sum("Anonymous") > heap/16 {
		t.Errorf("small changes took %d bytes of disk, and %d of memory", b.memory.DiskBytes(), b.sum("Anonymous"))
	}
	if w.fork(b.capture(true)).ask("0") != second || b.ask("0") != second || b.ask("1") != first {
		t.Error("the heap changed")
	}
}

// A capture of a restored process stores what was written since the last one, and not all that ever was.
func TestCapturesStoreOnlyWhatIsNew(t *testing.T) {
	t.Parallel()
	b := newWorld(t).startServer(64).move(Forking)
	b.ask("write 4000")
	b.capture(true)
	for round := range 4 {
		if b.ask("write 100"); round == 2 {
			b.offload()
		}
		if stored := b.capture(true).stored; stored > 3<<20 {
			t.Errorf("round %d: 100 pages took %d bytes", round, stored)
		}
	}
}

// Pages that differ little from their base are saved as deltas, and are right wherever and however they come back.
func TestDeltasAreSavedAsSuch(t *testing.T) {
	t.Parallel()
	const pages = 3000
	w := newWorld(t)
	parent := w.startServer(32).capture(true)
	for _, occasion := range []Occasion{Forking, Resuming, Waking} {
		b := w.fork(parent)
		for round := range 4 {
			b.ask("sum") // a page is compared only if the base has been filled there
			b.ask(fmt.Sprint("dirty ", pages))
			want := b.ask("sum")
			if round%2 == 1 {
				b.offloadAndEvict()
			}
			s := b.capture(true)
			if s.stored > pages*pageSize/4 {
				t.Errorf("occasion %d, round %d: a byte in each of %d pages took %d", occasion, round, pages, s.stored)
			}
			child := w.fork(s)
			if b = b.move(occasion); b.ask("sum") != want || child.ask("sum") != want {
				t.Fatalf("occasion %d, round %d: the heap changed", occasion, round)
			}
			child.destroy()
		}
		b.destroy()
	}
}

// Deltas beyond the limit of one capture are saved whole, and pages pass from either kind to the other.
func TestMoreDeltasThanACaptureKeeps(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	b := w.start(`exec python3 -uc '
import hashlib, os, sys
heap = bytearray(os.urandom(48 << 20))
print("ready")
for line in sys.stdin:
    first, end = map(int, line.split())
    for at in range(first << 20, end << 20, 4096): heap[at+1024:at+1200] = os.urandom(176)
    print(hashlib.sha1(heap).hexdigest())'`)
	b.expect("ready")
	b = b.move(Forking)
	for round, part := range []string{"30 48", "0 30", "0 0", "20 40", "0 48", "0 0"} {
		want := b.ask(part)
		if round%3 == 1 {
			b.offloadAndEvict()
		}
		child := w.fork(b.capture(true))
		if round%2 == 1 {
			b = b.move(Resuming)
		}
		if child.ask("0 0") != want || b.ask("0 0") != want {
			t.Fatalf("round %d: the heap changed", round)
		}
		child.destroy()
	}
}

// Forked processes share their pages and not their deltas, so those are bounded for the sandbox as a whole.
func TestDeltasOfManyProcessesAreBounded(t *testing.T) {
	t.Parallel()
	const heap, processes = 16 << 20, 8
	b := newWorld(t).start(fmt.Sprintf(`exec python3 -uc '
import hashlib, os, signal
heap = bytearray(os.urandom(%d))
print("ready"); input()
for at in range(1024, len(heap), 4096): heap[at:at+200] = os.urandom(200)
want, (gate, opener), (first_gate, first_opener), (hear, say) = hashlib.sha1(heap).digest(), os.pipe(), os.pipe(), os.pipe()
def unshare():
    for at in range(0, len(heap), 4096): heap[at] = heap[at]
for _ in range(%d):
    if not os.fork(): os.read(first_gate, 1); unshare(); os.write(say, b"x"); os.read(gate, 1); os._exit(hashlib.sha1(heap).digest() != want)
print("forked"); input()
os.write(first_opener, bytes(100)); unshare()
for _ in range(%[2]d): os.read(hear, 1)
print("unshared"); input()
os.write(opener, bytes(100))
print(sum(os.wait()[1] for _ in range(%[2]d)))'`, heap, processes-1))
	b.expect("ready")
	b = b.move(Forking)
	b.memory.LimitOverhead(4 << 20)
	if got := b.ask(""); got != "forked" {
		t.Fatal(got)
	}
	s := b.capture(true)
	var saved int64
	for _, blob := range s.Memory {
		if blob.Size() < tracee.UserTop {
			saved += blob.Size()
		}
	}
	if got := b.ask(""); got != "unshared" { // an offload leaves shared pages where they are
		t.Fatal(got)
	}
	if b.offload(); saved > maxDeltas+pageSize || b.memory.DiskBytes() < heap*processes/4 {
		t.Errorf("%d bytes of deltas were saved, and only %d of pages went to disk", saved, b.memory.DiskBytes())
	}
	if child := b.fork(s); b.ask("") != "0" || child.ask("") != "unshared" || child.ask("") != "0" {
		t.Error("a child's heap changed")
	}
}

func TestOffloadsReuseTheirDisk(t *testing.T) {
	t.Parallel()
	const heap = 32 << 20
	b := newWorld(t).startServer(heap >> 20)
	for round := range 12 {
		b.ask("dirty 4000")
		want := b.ask("sum")
		b.offload()
		if held, live := b.memory.DiskBytes(), b.memory.OffloadedBytes(); live < heap || held > 2*live+2<<20 {
			t.Fatalf("round %d: %d bytes of disk for %d", round, held, live)
		}
		if b.ask("sum") != want {
			t.Fatalf("round %d: the heap changed", round)
		}
	}
	b.offload()
	pids, err := childrenOf(b.init)
	check(t, err)
	for _, pid := range pids {
		check(t, unix.Kill(pid, unix.SIGKILL))
	}
	for deadline := time.Now().Add(time.Minute); b.memory.DiskBytes() > 1<<20; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("dead processes still hold %d bytes of disk", b.memory.DiskBytes())
		}
	}
}

func TestSmallProcessesAreNotPaged(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start(`echo ready; while read -r line; do echo "$line"; done`)
	b.expect("ready")
	b = b.move(Forking)
	if b.offload(); b.ask("hello") != "hello" || b.memory.InUse() || b.pager.SharedBytes() > 0 {
		t.Error("a shell was given to the pager")
	}
}

func TestGdbReadsOffloadedMemory(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start(`python3 -uc '
import ctypes, os, time
heap = ctypes.create_string_buffer(os.urandom(8 << 20) + b"the needle")
print(os.getpid(), ctypes.addressof(heap) + (8 << 20))
time.sleep(1000)' >/tmp/where &
		until [ -s /tmp/where ]; do sleep 0.01; done; read -r pid address </tmp/where; echo ready; read -r
		gdb -nx -q -batch -p "$pid" -ex "x/s $address" -ex "gcore /tmp/core" 2>&1 | grep -c "the needle"
		read -r; grep -c -m1 "the needle" /tmp/core; read -r`)
	b.expect("ready")
	b = b.move(Forking)
	b.offloadAndEvict()
	if printed, dumped := b.ask(""), b.ask(""); printed != "1" || dumped != "1" {
		t.Errorf("gdb printed it %s times, and dumped it %s times", printed, dumped)
	}
}

func BenchmarkCapture(bench *testing.B) {
	b := newWorld(bench).startServer(128)
	bench.Log("first capture stopped for", b.capture(true).stopped)
	var stopped time.Duration
	for bench.Loop() {
		b.ask("dirty 256")
		stopped += b.capture(true).stopped
	}
	bench.ReportMetric(stopped.Seconds()*1000/float64(bench.N), "stopped-ms/op")
}

func BenchmarkCaptureOffloaded(bench *testing.B) {
	b := newWorld(bench).startServer(128).move(Forking)
	b.ask("dirty 6500")
	b.offload()
	b.capture(true)
	var stopped time.Duration
	for bench.Loop() {
		b.ask("dirty 256")
		stopped += b.capture(true).stopped
	}
	bench.ReportMetric(stopped.Seconds()*1000/float64(bench.N), "stopped-ms/op")
}

// BenchmarkTurns is a resumed rollout on a full host: it is offloaded after each call, and at last reads all its heap.
func BenchmarkTurns(bench *testing.B) {
	w := newWorld(bench)
	parent := w.startServer(128).capture(true)
	sibling := w.fork(parent)
	sibling.ask("sum")
	spent := map[string]time.Duration{}
	timed := func(name string, f func()) {
		var before, after unix.Rusage
		began := time.Now()
		check(bench, unix.Getrusage(unix.RUSAGE_SELF, &before))
		f()
		check(bench, unix.Getrusage(unix.RUSAGE_SELF, &after))
		spent[name] += time.Since(began)
		spent["cpu"] += time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	}
	for bench.Loop() {
		b := w.fork(parent)
		timed("write", func() { b.ask("write 2000") })
		timed("offload", b.offload)
		timed("move", func() { b = b.move(Resuming) })
		for _, call := range []string{"write 1000", "write 1000", "sum"} {
			timed(strings.Fields(call)[0], func() { b.ask(call) })
			timed("offload", b.offload)
		}
		b.destroy()
	}
	for name, d := range spent {
		bench.ReportMetric(d.Seconds()*1000/float64(bench.N), name+"-ms/op")
	}
}

func BenchmarkRestore(bench *testing.B) {
	for _, occasion := range []Occasion{Forking, Resuming, Waking} {
		for _, changed := range []int{0, 256, 4096} {
			bench.Run(fmt.Sprintf("occasion=%d/changed=%d", occasion, changed), func(bench *testing.B) {
				w := newWorld(bench)
				parent := w.startServer(128).move(Forking)
				parent.ask(fmt.Sprint("dirty ", changed))
				s := parent.capture(true)
				w.fork(s).ask("hello") // a sibling keeps the files attached
				var restore, answer time.Duration
				for bench.Loop() {
					b := w.emptyFor(s)
					began := time.Now()
					check(bench, b.tryRestore(s, occasion))
					restore += time.Since(began)
					b.ask("hello")
					answer += time.Since(began)
					b.destroy()
				}
				bench.ReportMetric(restore.Seconds()*1000/float64(bench.N), "restore-ms/op")
				bench.ReportMetric(answer.Seconds()*1000/float64(bench.N), "answer-ms/op")
			})
		}
	}
}

// In these cases the memory is offloaded wherever they say "ready", and stays where it is.
func TestProgramsDoNotNoticeOffloading(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"offload.c", "memory.c", "paging.c"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			eachCase(t, program, func(t *testing.T, b *box) {
				line, _ := b.line(time.Minute)
				for ; line == "ready"; line = b.ask("") {
					b.offloadAndEvict()
				}
				if line != "ok" {
					t.Error(line)
				}
			})
		})
	}
}
