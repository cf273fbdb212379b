package stubs

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"
)

// What level 1 put in programs' memory is in saves for ever, and restores write to it and captures move threads in it by these
// very layouts. Never change a hash here: give new code a page with a new magic, at a new level.
func TestTheStubsOfLevelOneKeepTheirBytes(t *testing.T) {
	const original, page = 0x7f0000401000, 0x7f0000200000
	used := Used{
		PID: 7, Times: [4]time.Duration{1500 * time.Millisecond, 2, 3 * time.Second, 40 * time.Millisecond},
		Threads:     map[int32]time.Duration{7: time.Second, 8: 2500 * time.Millisecond},
		Descendants: []Descendant{{PID: 9, Child: 10, Times: [2]time.Duration{time.Millisecond, time.Minute}}},
	}
	// stubsFor describes the stubs of a set of calls, for a site that keeps its call and for one that loses it.
	stubsFor := func(calls uint32) (text []byte) {
		for _, site := range []*Site{
			{Code: []byte{0xb8, 6, 1, 0, 0, 0x0f, 0x05}, Call: 5, Replaced: 5, Calls: calls},
			{Code: []byte{0x0f, 0x05, 0x48, 0x3d, 0, 0xf0, 0xff, 0xff, 0x77, 0x10}, Replaced: 8, Calls: calls},
		} {
			s, err := assemble(site, original, &Page{Address: page}, page+496)
			if err != nil {
				t.Fatal(err)
			}
			text = fmt.Appendf(text, "%x %x %x %x\n", s.code, s.movedCall, s.repeated, patched(site, original, page+496))
		}
		return text
	}
	var each []byte
	for i := range 14 { // a site's calls are saved by these positions
		each = append(each, stubsFor(1<<i)...)
	}
	clock := &ClockSite{load: 0x900, used: 0x1700, clocks: 3}
	for _, c := range []struct {
		name  string
		bytes []byte
		hash  string
	}{
		{"the header", Header(&Page{BirthDevice: 0x10302, HighestInode: 99}, Disk{Device: 0x20405, HighestInode: 120}, used), "ae46422961d58f57"},
		{"the stub of each call", each, "d05b9cace3ad96f1"},
		{"the stub of any call", stubsFor(1<<14 - 1), "085e5729cfc568f9"},
		{"the code after madvise", AfterMadvise, "84d87bbeca21679f"},
		{"the vDSO's stub", clock.stub(used), "91ff0b95aa328cfd"},
	} {
		if got := fmt.Sprintf("%.8x", sha256.Sum256(c.bytes)); got != c.hash {
			t.Errorf("%s has the hash %s, not %s", c.name, got, c.hash)
		}
	}
}

// The same holds for level 2: a capture moves threads within the routines, and a restore writes the header before them.
func TestTheStubsOfLevelTwoKeepTheirBytes(t *testing.T) {
	used := Used{PID: 7, Descendants: []Descendant{{PID: 9, Child: 10, Times: [2]time.Duration{time.Millisecond, time.Minute}}}}
	header := Header(&Page{BirthDevice: FormerDevice, Edition: uint32(Second)}, Disk{Device: 0x20405, HighestInode: 120}, used)
	text := fmt.Appendf(nil, "%x %x %x %x", header, routines, Second.size(), leavesNumber)
	if got, want := fmt.Sprintf("%.8x", sha256.Sum256(text)), "530a2206be14f21c"; got != want {
		t.Errorf("the header and the routines have the hash %s, not %s", got, want)
	}
}

// No capture or restore depends on these bytes. But every program runs them, so a change must be meant.
func TestTheRoutinesForTextKeepTheirBytes(t *testing.T) {
	if got, want := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%x", textRoutines))), "b764161f8e52af1a"; got != want {
		t.Errorf("their %d bytes have the hash %s, not %s", len(textRoutines.code), got, want)
	}
}
