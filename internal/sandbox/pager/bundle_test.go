package pager

import (
	"bytes"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// somePages returns pages that each begin with that many random bytes, and addresses for them.
func somePages(count, random int, apart uint64) (data []byte, addrs []uint64) {
	data, _ = borrow(count)
	clear(data)
	for i := range count {
		_, _ = crand.Read(pageOf(data, i)[:random])
		addrs = append(addrs, uint64(i)*apart*pageSize)
	}
	return data, addrs
}

func readSlots(d *disk, slots []uint32) ([]byte, error) {
	data, _ := borrow(len(slots))
	var reads []slotRead
	for i, slot := range slots {
		reads = append(reads, slotRead{slot: slot, into: pageOf(data, i)})
	}
	return data, d.read(reads)
}

func TestRawAndCompressedPagesShareAFile(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	d := &disk{dir: t.TempDir(), compresses: func() bool { return rng.IntN(3) > 0 }}
	defer d.close()
	kept := map[uint32][]byte{}
	var live []uint32
	for round := range 150 {
		data, addrs := somePages(1+rng.IntN(windowPages>>rng.IntN(6)), min(rng.IntN(5000), pageSize), 1+rng.Uint64N(100))
		slots, err := d.write(t.Context(), data, addrs)
		if err != nil {
			t.Fatal(err)
		}
		for i, slot := range slots {
			kept[slot] = pageOf(data, i)
		}
		// Both runs and single pages die.
		from, size, share := rng.Uint32N(uint32(d.size())), rng.Uint32N(300), rng.Float64()
		live = slices.DeleteFunc(append(live, slots...), func(slot uint32) bool { return slot-from < size || rng.Float64() < share*share })
		used := make([]bool, d.size())
		for _, slot := range live {
			used[slot] = true
		}
		d.sweep(used)
		d.shrink()
		for some := range slices.Chunk(live, windowPages) {
			got, err := readSlots(d, some)
			for i, slot := range some {
				if err != nil || !bytes.Equal(pageOf(got, i), kept[slot]) {
					t.Fatalf("round %d, slot %d: %v", round, slot, err)
				}
			}
		}
	}
	d.sweep(make([]bool, d.size()))
	if slices.Contains(d.states, slotUsed) {
		t.Error("a slot is used with no page left")
	}
}

func TestDamageToCompressedPagesIsFound(t *testing.T) {
	for _, at := range []int64{0, 3 * pageSize} {
		d := &disk{dir: t.TempDir(), compresses: func() bool { return true }}
		defer d.close()
		data, addrs := somePages(windowPages, pageSize/2, 1)
		slots, err := d.write(t.Context(), data, addrs)
		if err != nil || d.bytes() > windowSize*2/3 {
			t.Fatalf("it took %d bytes: %v", d.bytes(), err)
		}
		noise, _ := somePages(1, pageSize, 1)
		if _, err := unix.Pwrite(*d.fd, noise, at); err != nil {
			t.Fatal(err)
		}
		if _, err := readSlots(d, slots); !errors.Is(err, ErrDamaged) {
			t.Errorf("got %v", err)
		}
	}
}
