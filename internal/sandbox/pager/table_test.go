package pager

import (
	"bytes"
	"maps"
	"pgregory.net/rapid"
	"testing"
)

func pagesFrom(first, end uint64) Range { return Range{Start: first * pageSize, End: end * pageSize} }

// numbered returns a table in which each page of ranges has its own number as its slot.
func numbered(ranges ...Range) *table {
	t := &table{leaves: map[uint64]*leaf{}}
	e := editor{table: t}
	for _, r := range ranges {
		t.cover(r)
		for addr := r.Start; addr < r.End; addr += pageSize {
			e.set(addr, entryOf(onDisk, uint32(addr/pageSize)))
		}
	}
	e.finish()
	return t
}

// slots returns the slot of each page, by its number.
func (t *table) slots() map[uint64]uint32 {
	slots := map[uint64]uint32{}
	for _, p := range t.pieces(everything) {
		for addr, e := range p.pages() {
			if e.kind() == onDisk {
				slots[addr/pageSize] = e.value()
			}
		}
	}
	return slots
}

func TestTablesFollowAModel(t *testing.T) {
	const size = 3 * windowPages
	rapid.Check(t, func(t *rapid.T) {
		table := numbered(pagesFrom(0, size))
		model := table.slots()
		for range 8 {
			parent, parentsModel := table.clone(), maps.Clone(model)
			first := rapid.Uint64Range(0, 2*size).Draw(t, "first")
			end := first + rapid.Uint64Range(1, size).Draw(t, "length")
			to := rapid.Uint64Range(0, 2*size).Draw(t, "to")
			moves := rapid.Bool().Draw(t, "moves") && (to >= end || to+end-first <= first)
			for page := first; page < end; page++ {
				if moves {
					delete(model, to+page-first)
				}
				if slot, found := model[page]; found && moves {
					model[to+page-first] = slot
				}
				delete(model, page)
			}
			if moves {
				table.move(pagesFrom(first, end), to*pageSize)
			} else {
				table.unmap(pagesFrom(first, end))
			}
			if !maps.Equal(table.slots(), model) || !maps.Equal(parent.slots(), parentsModel) {
				t.Fatal("the table, or its copy, differs from the model")
			}
			for page, slot := range model {
				if r, _ := table.regionAt(page * pageSize); r.origin(page*pageSize) != uint64(slot)*pageSize {
					t.Fatalf("page %d has lost its origin", page)
				}
			}
		}
	})
}

func TestDeltasGiveBackTheirPages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base := bytes.Repeat([]byte{7}, pageSize)
		page := bytes.Clone(base)
		changes := rapid.SliceOfN(rapid.IntRange(0, pageSize-1), 0, 60).Draw(t, "changes")
		for _, at := range changes {
			page[at]++
		}
		delta := encodeDelta(page, base)
		if delta == nil {
			if len(changes) <= 16 {
				t.Fatal("a small change has no delta")
			}
			return
		}
		if applyDelta(base, delta); !bytes.Equal(base, page) || len(delta) > maxDelta {
			t.Fatal("the page differs")
		}
	})
}
