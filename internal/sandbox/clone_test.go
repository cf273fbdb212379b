package sandbox

import (
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

//go:embed testdata/scribble.py
var scribbleScript []byte

// servedMiB returns how much lazyfs has given the kernel.
func (y *yard) servedMiB(t testing.TB) int64 {
	stats, err := y.env.Files.Stats(t.Context())
	check(t, err)
	return (stats.ReadBytes + stats.WarmedBytes) >> 20
}

func writePage(file string, page int) string {
	return fmt.Sprintf("dd if=/dev/urandom of=%s bs=4k count=1 seek=%d conv=notrunc status=none; ", file, page)
}

func TestALargeFileCostsWhatIsTouched(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("head -c 200000123 /dev/urandom >/large; " + writePage("/large", 1) + "md5sum /dev/null")
	b := y.start(t, parent.snapshot(), Options{Child: true})
	isCheap := func(what string, do func()) {
		t.Helper()
		before := y.servedMiB(t)
		do()
		b.Disks.WriteBack()
		if read, taken := y.servedMiB(t)-before, b.Disks.Footprint().Taken>>20; read > 8 || taken > 3 {
			t.Fatalf("%s read %d MiB, and has taken %d MiB of the host's disk", what, read, taken)
		}
	}
	isCheap("a write", func() { b.sh(writePage("/large", 777)) })
	isCheap("a snapshot", func() { b.snapshot() })
	b.sh("sleep 999 3<>/large >/dev/null 2>&1 & until [ -e /proc/$!/fd/3 ]; do sleep 0.01; done")
	b.sh(writePage("/large", 40000))
	source := b
	isCheap("a fork that has it open", func() { b = y.start(t, source.snapshot(), Options{Child: true}) })
	equal(t, b.sh("md5sum /large"), source.sh("md5sum /large"))
}

func TestAClonedFileIsLikeAnyOther(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	check(t, parent.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/scribble.py", Data: scribbleScript}))
	const describe = "md5sum </large; stat -c '%s %a %y' /large"
	want := parent.sh("head -c 20000123 /dev/urandom >/large; fallocate -p -o 5M -l 300K /large; cp /large /second; " + describe)
	root := parent.snapshot()
	var boxes []box
	for range 4 {
		b := y.start(t, root, Options{Child: true})
		// The clone gets the blocks of a written file, and of another clone.
		b.sh("head -c 1M /dev/urandom >/earlier; " + writePage("/second", 3))
		b.Disks.WriteBack()
		b.sh("rm /earlier /second; for i in 1 2 3; do : 1<>/large & done; wait")
		if b.Disks.WriteBack(); b.Disks.Footprint().Taken > 4<<20 {
			t.Fatalf("it has taken %d bytes of the host's disk", b.Disks.Footprint().Taken)
		}
		boxes = append(boxes, b)
	}
	for n, b := range boxes {
		equal(t, b.sh(describe), want) // whatever its siblings have written
		for round := range 3 {
			sum := b.sh(fmt.Sprintf("python3 /scribble.py /large %d.%d", n, round))
			if (n+round)%2 == 0 {
				b.Disks.WriteBack()
			}
			equal(t, y.start(t, b.snapshot(), Options{Child: true}).sh("md5sum </large"), sum)
			equal(t, b.sh("md5sum </large"), sum)
			if round == n {
				b = b.move(y)
			}
		}
	}
}

// CF-1. The originals go with lazyfs, so a salvage can read none of their blocks through the image.
func TestASalvageNeedsNoOriginalOfAClone(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	check(t, parent.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/scribble.py", Data: scribbleScript}))
	parent.sh("head -c 12000123 /dev/urandom >/large")
	root := parent.snapshot()
	for _, change := range []string{
		"fallocate -i -o 1M -l 8K /large",
		"fallocate -c -o 0 -l 4K /large; truncate -s +9999 /large",
		"fallocate -c -o 0 -l 11700K /large",
		"python3 /scribble.py /large 1; fallocate -i -o 4K -l 4K /large",
	} {
		b := y.start(t, root, Options{Child: true})
		b.sh(change)
		want := b.sh("md5sum </large")
		b.Disks.WriteBack()
		layer, remains, err := b.Disks.main.Remains()
		check(t, err)
		sink := y.env.Scratch.NewWriter()
		tree, _, err := y.disks.CaptureRemains(t.Context(), layer, remains, b.Disks.tree, sink, func(uint64) (func(), error) { return func() {}, nil })
		check(t, errors.Join(err, unix.Close(layer)))
		salvaged, err := snapshot.Write(t.Context(), sink, &snapshot.Manifest{Files: tree})
		check(t, err)
		y.env.Scratch.Retain(salvaged.Packs)
		check(t, sink.Close())
		equal(t, y.start(t, salvaged, Options{Child: true}).sh("md5sum </large"), want)
	}
}

// lazyfs shows two trees' equal files as one, and reads it through either.
func TestACloneRefersOnlyToPacksOfItsOwnTree(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("head -c 9M /dev/urandom >/large")
	root := parent.snapshot()
	sink := y.env.Scratch.NewWriter()
	isNew := func(than snapshot.Root) func(pack.ID) bool {
		return func(id pack.ID) bool { return !slices.Contains(than.Packs, id) }
	}
	moved, err := snapshot.NewRewriter(y.cfg.Chunks, sink, isNew(y.base)).Rewrite(t.Context(), root)
	check(t, err)
	y.env.Scratch.Retain(moved.Packs)
	check(t, sink.Close())

	b := y.start(t, root, Options{Child: true})
	b.sh("stat /large")
	y.start(t, moved, Options{Child: true}).sh("stat /large")
	want := b.sh(writePage("/large", 7) + "md5sum /large")
	saved := b.snapshot()
	for _, id := range saved.Packs {
		if isNew(root)(id) && !isNew(moved)(id) {
			t.Errorf("it refers to pack %v of the other tree", id)
		}
	}
	equal(t, b.Disks.main.HasClones(), true)
	equal(t, y.start(t, saved, Options{Child: true}).sh("md5sum /large"), want)
}

// BenchmarkLargeFile times a child's first write of 4 KiB into an inherited file, its next snapshot, and a reading of the file.
func BenchmarkLargeFile(b *testing.B) {
	y := newYard(b)
	for _, mib := range []int{32, 512} {
		parent := y.create(b, nil)
		parent.sh(fmt.Sprintf("head -c %dM /dev/urandom >/large", mib))
		root := parent.snapshot()
		parent.Destroy()
		y.start(b, root, Options{Child: true}).sh("cat /large >/dev/null")
		b.Run(fmt.Sprint(mib), func(b *testing.B) {
			took, taken := map[string]time.Duration{}, uint64(0)
			timed := func(what string, do func()) {
				began := time.Now()
				do()
				took[what] += time.Since(began)
			}
			for b.Loop() {
				child := y.start(b, root, Options{Child: true})
				child.sh(writePage("/small", 0))
				timed("small", func() { child.sh(writePage("/small", 0)) })
				timed("write", func() { child.sh(writePage("/large", 777)) })
				timed("snapshot", func() { child.snapshot() })
				timed("write-back", child.Disks.WriteBack)
				timed("read", func() { child.sh("cat /large >/dev/null") })
				taken += child.Disks.Footprint().Taken
				child.Destroy()
			}
			for what, all := range took {
				b.ReportMetric(all.Seconds()*1000/float64(b.N), "ms/"+what)
			}
			b.ReportMetric(float64(taken>>10)/float64(b.N), "KiB-written/op")
		})
	}
}
