package pager

import "testing"

// No program can force this order of events, whose window is a few instructions of the kernel's.
func TestAChildHasWhatWasUnmappedBeforeItsForkWasHeardOf(t *testing.T) {
	all, part := Range{Start: windowSize, End: 3 * windowSize}, Range{Start: windowSize + pageSize, End: 2*windowSize + pageSize}
	own := new(Source)
	s := &Space{group: &Group{pager: new(Pager)}, table: table{[]region{{all, backing{own: own}}}, map[uint64]*leaf{}}}
	e := editor{table: &s.table}
	e.fill(all, inOwnBlob)
	e.finish()
	s.apply(event{kind: eventUnmap, Range: part})
	child := s.tableForChild(nil)
	for addr := all.Start; addr < all.End; addr += pageSize {
		if p := child.pieceAt(addr); p.leaf.at(addr).kind() != inOwnBlob || p.own != own {
			t.Fatalf("the child lacks the page at %#x", addr)
		}
	}
	if s.table.leafAt(part.Start).at(part.Start) != 0 {
		t.Error("the parent still has the page")
	}
}
