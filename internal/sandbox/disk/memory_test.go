package disk_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// watchedSink calls added before each chunk.
type watchedSink struct {
	pack.Sink
	added func()
}

func (s watchedSink) Add(ctx context.Context, hash chunk.Hash, data []byte) (pack.Location, error) {
	s.added()
	return s.Sink.Add(ctx, hash, data)
}

func emptyFiles(count int) []snapshot.Entry {
	entries := make([]snapshot.Entry, count)
	for i := range entries {
		entries[i] = snapshot.Entry{Name: fmt.Sprintf("%06d", i), Mode: unix.S_IFREG | 0o644, Ino: uint64(i + 100), Nlink: 1}
	}
	return entries
}

func TestALargeInheritedDirectoryIsNotHeldWhole(t *testing.T) {
	h := newHost(t)
	const count = 200_000
	b := h.attach(must(snapshot.WriteDir(t.Context(), h.Sink, emptyFiles(count))))
	b.write("100000 and a half", "new")
	check(os.Remove(b.path("000007")))
	before, chunks := liveHeap(), 0
	var grown int64
	tree := must(b.Capture(t.Context(), watchedSink{h.Sink, func() {
		if chunks++; chunks < 10 {
			grown = max(grown, liveHeap()-before)
		}
	}}))
	// The chunk cache may fill. The directory takes 80 MiB for each copy.
	if grown > 130<<20 || chunks > 10 {
		t.Errorf("the capture held %d MiB, and stored %d chunks", grown>>20, chunks)
	}
	added := must(snapshot.Lookup(t.Context(), h.Chunks, tree, "100000 and a half"))
	want := must(snapshot.WriteDir(t.Context(), h.Sink, append(slices.Delete(emptyFiles(count), 7, 8), added)))
	if tree.Hash() != want.WithSelf(tree.Self()).Hash() {
		t.Error("the result differs from the same directory written whole")
	}
}

func TestLongInheritedPathsAreNotKept(t *testing.T) {
	touch := func(b *box) {
		dir, name := must(unix.Open(b.path(""), unix.O_PATH|unix.O_CLOEXEC, 0)), strings.Repeat("d", 255)
		for range 500 {
			_ = unix.Mkdirat(dir, name, 0o755)
			next := must(unix.Openat(dir, name, unix.O_PATH|unix.O_CLOEXEC, 0))
			check(unix.Close(dir))
			dir = next
		}
		for i := range 500 {
			_ = unix.Mkdirat(dir, fmt.Sprint(i), 0o755)
			check(unix.Fchmodat(dir, fmt.Sprint(i), 0o700, 0))
		}
		check(unix.Close(dir))
	}
	parent := newHost(t).attach(snapshot.Tree{})
	touch(parent)
	tree, _ := parent.capture()
	child := parent.host.attach(tree)
	touch(child)
	before := liveHeap()
	child.capture()
	if grown := liveHeap() - before; grown > 16<<20 { // the paths come to 90 MiB
		t.Errorf("the capture keeps %d MiB", grown>>20)
	}
}

func TestACaptureWithoutMemoryStopsBeforeItTakesIt(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	for i := range 4000 {
		check(os.WriteFile(b.path(fmt.Sprintf("%0250d", i)), []byte{byte(i)}, 0o644))
	}
	ctx, account := budget.NewPool(0).Open(t.Context())
	defer account.Close()
	var read atomic.Int64
	_, err := b.Capture(ctx, watchedSink{b.host.Sink, func() { read.Add(1) }})
	if !errors.Is(err, budget.ErrShort) || read.Load() > 0 {
		t.Errorf("got %v after reading %d files", err, read.Load())
	}
}

func TestTheServerForgetsFilesButNotTheOriginalsOfCopies(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "120KiB") // the server's, which then keeps about 200 files
	h := newHost(t)
	const count = 800
	entries := emptyFiles(count)
	for _, i := range []int{10, 710} {
		entries[i].Ino, entries[i].Nlink = 110, 2
	}
	b := h.attach(must(snapshot.WriteDir(t.Context(), h.Sink, entries)))
	b.write("000010", "through one of two names")
	check(os.Chmod(b.path("000011"), 0o600), os.Rename(b.path("000012"), b.path("moved")))
	want := b.list()
	nodes := func() int { return must(h.Files.Stats(t.Context())).Nodes }
	for deadline := time.Now().Add(time.Minute); nodes() > count/2; time.Sleep(10 * time.Millisecond) {
		if b.dropInodes(); time.Now().After(deadline) {
			t.Fatalf("the server keeps %d files that the kernel has forgotten", nodes())
		}
	}
	compare(t, want, b.list())
	b.dropInodes()
	b.fork()
}
