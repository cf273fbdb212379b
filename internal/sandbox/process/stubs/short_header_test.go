package stubs

import (
	"slices"
	"testing"
	"time"
)

func TestAShortHeaderIsToldByWhatFollowsIt(t *testing.T) {
	const original = 0x7f0000401000
	busy := Used{PID: 9, Descendants: slices.Repeat([]Descendant{{PID: 1 << 22, Child: 3, Times: [2]time.Duration{time.Hour - 1, 9999 * time.Hour}}}, MaxDescendants)}
	sets := []uint32{uint32(anyCall)}
	for i := range translated {
		sets = append(sets, 1<<i)
	}
	for _, calls := range sets {
		site := &Site{Code: []byte{0xb8, 6, 1, 0, 0, 0x0f, 0x05}, Call: 5, Replaced: 5, Calls: calls}
		for _, short := range []bool{false, true} {
			page := &Page{Address: 0x7f0000200000, ShortHeader: short}
			code := Header(page, Disk{}, busy)
			p := placement{Site: site, page: page, original: original, address: page.Address + uint64(len(code))}
			s, err := assemble(site, original, page, p.address)
			if err != nil {
				t.Fatal(err)
			}
			code = slices.Concat(code, s.code, make([]byte, memoryPage))[:memoryPage]
			if HasShortHeader(code) != short {
				t.Errorf("for the calls %#x, a short header is not %v", calls, short)
			}
			// Level 1 has one more stretch, inside that of getrusage.
			want := slices.DeleteFunc(slices.Clone(s.repeated), func(e extent) bool {
				return e == extent{} || slices.ContainsFunc(s.repeated, func(outer extent) bool { return outer.start < e.start && e.end < outer.end })
			})
			if got := p.repeatedIn(code); !slices.Equal(got, want) {
				t.Errorf("for the calls %#x it finds %x, not %x", calls, got, want)
			}
		}
	}
}
