package stubs

import (
	"debug/elf"
	"slices"
)

const wordSize = 8

// textRelocations returns, in order, the offsets in executable segments at which a loader writes a word.
func (p *program) textRelocations() (offsets []uint64) {
	const packedSize, packed, relaSize = 35, 36, 24 // DT_RELRSZ, DT_RELR
	tags := map[elf.DynTag]uint64{}
	for _, entry := range readTable[elf.Dyn64](p.blockReader, p.dynamic.Off, min(p.dynamic.Filesz, blockSize)/16) {
		if elf.DynTag(entry.Tag) == elf.DT_NULL {
			break
		}
		tags[elf.DynTag(entry.Tag)] = entry.Val
	}
	_, declared := tags[elf.DT_TEXTREL]
	code := slices.DeleteFunc(slices.Clone(p.loads), func(load elf.Prog64) bool {
		flags := elf.ProgFlag(load.Flags)
		return flags&elf.PF_X == 0 || flags&elf.PF_W == 0 && !declared && elf.DynFlag(tags[elf.DT_FLAGS])&elf.DF_TEXTREL == 0
	})
	if len(code) == 0 {
		return nil
	}
	add := func(address uint64) {
		p.budget.Instructions -= int64(len(code))
		for _, load := range code {
			if address-load.Vaddr < load.Filesz {
				offsets = append(offsets, load.Off+address-load.Vaddr)
				p.budget.Instructions -= wordSize
				return
			}
		}
	}
	for _, r := range readTableAt[elf.Rela64](p, tags[elf.DT_RELA], tags[elf.DT_RELASZ]/relaSize) { //nolint:misspell // ELF names it so
		if add(r.Off); p.budget.Instructions < 0 {
			return nil
		}
	}
	var next uint64
	for _, word := range readTableAt[uint64](p, tags[packed], tags[packedSize]/wordSize) {
		if p.budget.Instructions < 0 {
			return nil
		}
		if word&1 == 0 { // an address; or else a bitmap of the 63 words that follow
			add(word)
			next = word + wordSize
			continue
		}
		for range 63 {
			if word >>= 1; word&1 != 0 {
				add(next)
			}
			next += wordSize
		}
	}
	slices.Sort(offsets)
	return offsets
}

func readTableAt[T any](p *program, address, count uint64) []T {
	offset, ok := p.offsetOf(address)
	if !ok {
		return nil
	}
	return readTable[T](p.blockReader, offset, count)
}

// isRelocated reports whether a loader changes an instruction. A relocation lies within one.
func (s *search) isRelocated(e extent) bool {
	i, _ := slices.BinarySearch(s.relocated, e.start)
	return i < len(s.relocated) && s.relocated[i] < e.end
}
