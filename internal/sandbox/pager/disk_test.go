package pager

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// A testDisk remembers the pages of the slots that are used.
type testDisk struct {
	*disk
	t     *testing.T
	rng   *rand.ChaCha8
	pages map[uint32][]byte
}

func newTestDisk(t *testing.T) *testDisk {
	t.Helper()
	fd, err := unix.MemfdCreate("backlog", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(fd), "backlog")
	t.Cleanup(func() { file.Close() })
	d := &testDisk{&disk{dir: t.TempDir(), backlog: newBacklog(file)}, t, rand.NewChaCha8([32]byte{}), map[uint32][]byte{}}
	t.Cleanup(d.close)
	return d
}

// add writes pages that lie a step apart, and begin with that many random bytes.
func (d *testDisk) add(pages, step, random int) []uint32 {
	data, giveBack := borrow(pages)
	defer giveBack()
	clear(data)
	addrs := make([]uint64, pages)
	for i := range pages {
		_, _ = d.rng.Read(pageOf(data, i)[:random])
		addrs[i] = uint64(i * step * pageSize)
	}
	slots, err := d.write(d.t.Context(), data, addrs)
	if err != nil {
		d.t.Fatal(err)
	}
	for i, slot := range slots {
		if d.pages[slot] != nil {
			d.t.Fatalf("slot %d was given out twice", slot)
		}
		d.pages[slot] = bytes.Clone(pageOf(data, i))
	}
	return slots
}

func (d *testDisk) tidy() {
	used := make([]bool, d.size())
	for slot := range d.pages {
		used[slot] = true
	}
	d.sweep(used)
	d.shrink(d.t.Context())
}

func (d *testDisk) check(pages map[uint32][]byte) error {
	var reads []slotRead
	for slot := range pages {
		reads = append(reads, slotRead{slot, make([]byte, pageSize)})
	}
	if err := d.read(d.t.Context(), reads); err != nil {
		return err
	}
	if slices.ContainsFunc(reads, func(r slotRead) bool { return !bytes.Equal(r.into, pages[r.slot]) }) {
		d.t.Error("a page was read wrongly")
	}
	return nil
}

func TestDamageToTheDiskIsFound(t *testing.T) {
	for _, random := range []int{pageSize / 2, pageSize} { // compressed, and not
		d := newTestDisk(t)
		whole, damaged := d.add(1, 1, random)[0], d.add(1, 1, random)[0]
		block, giveBack := borrow(1)
		defer giveBack()
		for _, at := range []int{0, 1, 100} {
			_, err := unix.Pread(int(d.file.Fd()), block, pageSize)
			block[at]++
			if _, writeErr := unix.Pwrite(int(d.file.Fd()), block, pageSize); errors.Join(err, writeErr) != nil {
				t.Fatal(err, writeErr)
			}
			if err := d.check(map[uint32][]byte{whole: d.pages[whole]}); err != nil {
				t.Errorf("a whole page gave %v", err)
			}
			if err := d.check(map[uint32][]byte{damaged: d.pages[damaged]}); !errors.Is(err, ErrDamaged) {
				t.Errorf("a page that was damaged at byte %d gave %v", at, err)
			}
			block[at]--
			if _, err := unix.Pwrite(int(d.file.Fd()), block, pageSize); err != nil {
				t.Fatal(err)
			}
		}
		if err := unix.Ftruncate(int(d.file.Fd()), pageSize); err != nil {
			t.Fatal(err)
		}
		if err := d.check(d.pages); !errors.Is(err, ErrDamaged) {
			t.Errorf("a file that was cut short gave %v", err)
		}
	}
}

func TestOffloadedPagesAreCompressed(t *testing.T) {
	d := newTestDisk(t)
	d.add(windowPages, 20, pageSize/4)
	if held := d.bytes(); held > windowSize/3 {
		t.Errorf("pages that are a quarter random take %d bytes of %d", held, windowSize)
	}
}

// A few pages of each write live on, and are read all the time, while the rest of their bundles die.
func TestMostlyDeadBundlesAreRewritten(t *testing.T) {
	d := newTestDisk(t)
	rng := rand.New(d.rng)
	var readers sync.WaitGroup
	for round := range 40 {
		lasting, done := maps.Clone(d.pages), make(chan struct{})
		readers.Go(func() {
			for len(lasting) > 0 {
				if err := d.check(lasting); err != nil {
					t.Error(err)
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
		slots := d.add(1+rng.IntN(windowPages), 1+rng.IntN(100), []int{100, pageSize / 2, pageSize, pageSize}[rng.IntN(4)])
		for _, slot := range slots {
			if rng.IntN(16) > 0 {
				delete(d.pages, slot)
			}
		}
		d.tidy()
		close(done)
		readers.Wait()
		if held, live := d.bytes(), uint64(len(d.pages)*pageSize); held > 2*live+spareBytes {
			t.Fatalf("round %d: %d bytes of disk for %d", round, held, live)
		}
	}
	if err := d.check(d.pages); err != nil {
		t.Fatal(err)
	}
}

func TestAReaderFindsAPageThatHasMoved(t *testing.T) {
	d := newTestDisk(t)
	slot := d.add(bundlePages, 1, pageSize)[3]
	reads, err := d.locate(nil, []slotRead{{slot, make([]byte, pageSize)}})
	if err != nil || d.anyMoved(reads) {
		t.Fatal("it has moved by itself, or", err)
	}
	d.pages = map[uint32][]byte{slot: d.pages[slot]}
	if err := d.move(t.Context(), []uint32{slot}); err != nil {
		t.Fatal(err)
	}
	d.tidy()
	d.add(bundlePages, 1, pageSize)
	if err := d.readBundles(t.Context(), reads); !errors.Is(err, ErrDamaged) || !d.anyMoved(reads) {
		t.Errorf("reading where it was gave %v", err)
	}
	if err := d.check(d.pages); err != nil {
		t.Error(err)
	}
}
