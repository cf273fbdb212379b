package stubs

import (
	"bytes"
	"cmp"
	"context"
	"debug/elf"
	"slices"
	"sort"

	"golang.org/x/arch/x86/x86asm"
	"golang.org/x/sys/unix"
)

// Text may hold data, even data that is another program's code. So a site needs evidence that it is run where it lies:
//
//   - an unwinding table lists its function; or
//   - direct calls and jumps lead to it from such a function, from the entry point or from a function's symbol; or
//     from an address that such code takes, if what is there calls out of its gap, as only code that was linked here can; or
//   - they lead to an indirect call in a gap between those functions that has a site. Then a whole runtime is unlisted, as musl
//     and Go are, and no gap can be ruled out.
//
// A site within an ELF file that the text carries is never run. See journal/bugs/stubs-in-data.md.

// dataFinder returns a test for the system calls at those offsets.
func (s *search) dataFinder(ctx context.Context, calls []uint64) (isData func(offset uint64) bool, err error) {
	r := &reach{search: s, texts: s.text(), reached: map[uint64]bool{}, doubtful: map[extent]bool{}}
	calls = slices.DeleteFunc(calls, func(call uint64) bool { _, listed := s.functionAt(call); return listed })
	if len(calls) == 0 {
		return func(uint64) bool { return false }, nil
	}
	r.listed = s.listedFunctions()
	for _, call := range calls {
		if gap, ok := r.gapAt(call); ok {
			r.doubtful[gap] = true
		}
	}
	if len(r.doubtful) > 0 {
		r.followEntries()
		if !r.isOpen {
			err = s.scan(ctx, pattern{[]byte{callOpcode}, r.followCaller}, pattern{[]byte{jumpOpcode}, r.followCaller})
		}
	}
	return func(offset uint64) bool {
		_, inGap := r.gapAt(offset)
		return inGap && (!r.isOpen && !r.reached[offset] || slices.ContainsFunc(s.carried, func(e extent) bool { return e.holds(offset) }))
	}, cmp.Or(err, s.err)
}

func (e extent) holds(offset uint64) bool { return e.start <= offset && offset < e.end }

// noteCarried looks at bytes that may begin an ELF file.
func (s *search) noteCarried(offset uint64, _ []byte, _ extent) {
	const headerSize, segmentSize, sectionSize, mostCarried = 64, 56, 64, 256
	s.budget.Instructions -= SiteCost
	headers := readTable[elf.Header64](s.blockReader, offset, 1)
	if offset == 0 || headers == nil || headers[0].Ehsize != headerSize || elf.Machine(headers[0].Machine) != elf.EM_X86_64 || len(s.carried) == mostCarried {
		return
	}
	h := headers[0]
	size := max(h.Shoff+uint64(h.Shnum)*sectionSize, h.Phoff+uint64(h.Phnum)*segmentSize)
	for _, segment := range readTable[elf.Prog64](s.blockReader, offset+h.Phoff, min(uint64(h.Phnum), maxHeaders)) {
		size = max(size, segment.Off+segment.Filesz)
	}
	if size <= s.size-offset {
		s.carried = append(s.carried, extent{offset, offset + size})
	}
}

// listedFunctions returns, in order, all that .eh_frame describes. Static programs have no sorted table of them.
func (p *program) listedFunctions() (listed []extent) {
	// An entry holds its length, and a pointer that is zero in a common part. The rest is as in functionAt.
	const pointerAt, startAt, sizeAt, length = 4, 8, 12, 16
	address := p.framesAddress()
	for at, ok := p.offsetOf(address); ok && p.budget.Instructions >= 0; at, ok = p.offsetOf(address) {
		entry := p.read(at, length)
		if address == 0 || len(entry) < length || le.Uint32(entry) == 0 {
			break
		}
		if start, ok := p.offsetOf(address + startAt + signed32(entry[startAt:])); ok && le.Uint32(entry[pointerAt:]) != 0 {
			listed = append(listed, extent{start, start + uint64(le.Uint32(entry[sizeAt:]))})
		}
		address += pointerAt + uint64(le.Uint32(entry))
		p.budget.Instructions -= int64(len(p.loads))
	}
	slices.SortFunc(listed, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	return listed
}

// framesAddress returns that of .eh_frame, or zero.
func (p *program) framesAddress() uint64 {
	const pointerAt = 4
	if at, ok := p.offsetOf(p.functionsBase + pointerAt); ok && p.functions != nil {
		if pointer := p.read(at, 4); len(pointer) == 4 {
			return p.functionsBase + pointerAt + signed32(pointer)
		}
	}
	sections, name := p.sections(), []byte(".eh_frame\x00")
	for _, section := range sections {
		if int(p.header.Shstrndx) < len(sections) && bytes.Equal(p.read(sections[p.header.Shstrndx].Off+uint64(section.Name), uint64(len(name))), name) {
			return section.Addr
		}
	}
	return 0
}

// A reach follows the code that lies in gaps between listed functions.
type reach struct {
	*search
	texts, listed []extent
	doubtful      map[extent]bool // the gaps that have sites
	reached       map[uint64]bool // instructions
	isOpen        bool            // one of those, in such a gap, may lead anywhere
}

// gapAt fails for an offset that is in a listed function, or not in the text.
func (r *reach) gapAt(offset uint64) (gap extent, ok bool) {
	after := func(all []extent) int {
		return sort.Search(len(all), func(i int) bool { return all[i].start > offset })
	}
	text, next := after(r.texts)-1, after(r.listed)
	if text < 0 {
		return gap, false
	}
	if gap = r.texts[text]; next > 0 {
		gap.start = max(gap.start, r.listed[next-1].end)
	}
	if next < len(r.listed) {
		gap.end = min(gap.end, r.listed[next].start)
	}
	return gap, gap.holds(offset)
}

func (r *reach) instructionAt(offset uint64) (in instruction, code []byte) {
	const longest = 15
	r.budget.Instructions -= 8 // it is remembered
	if code = r.read(offset, longest); len(code) == 0 || r.budget.Instructions < 0 {
		return instruction{flow: stops}, nil
	}
	in = decodeAt(code, 0)
	return in, code[:in.length]
}

func (r *reach) followAddress(address uint64) {
	if offset, ok := r.offsetOf(address); ok {
		r.follow(offset)
	}
}

func (r *reach) followEntries() {
	const symbolSize, longestStart = 24, 32
	r.followAddress(r.header.Entry)
	// A C library's entry point passes main to its first call.
	address, main := r.header.Entry, uint64(0)
	for range longestStart {
		offset, _ := r.offsetOf(address)
		in, code := r.instructionAt(offset)
		if address += uint64(in.length); in.flow == callsOut {
			r.followAddress(main)
		}
		if in.flow != goesOn {
			break
		}
		if in.changes == 1<<rdi {
			if main = uint64(in.constant); in.relativeAt != 0 {
				main = address + signed32(code[in.relativeAt:])
			}
		}
	}
	for _, section := range r.sections() {
		kind := elf.SectionType(section.Type)
		if kind != elf.SHT_SYMTAB && kind != elf.SHT_DYNSYM || r.isOpen || r.budget.Instructions < 0 {
			continue
		}
		for _, symbol := range readTable[elf.Sym64](r.blockReader, section.Off, section.Size/symbolSize) {
			r.budget.Instructions -= int64(len(r.loads))
			// Assemblers give no type or size unless they are told to. Nor have the few indirect jumps that gcc adds to every file.
			if t := elf.ST_TYPE(symbol.Info); t == elf.STT_FUNC && symbol.Size > 0 || kind == elf.SHT_DYNSYM && t != elf.STT_OBJECT {
				r.followAddress(symbol.Value)
			}
		}
	}
}

// followCaller looks at bytes that may be a call or a jump out of a listed function.
func (r *reach) followCaller(offset uint64, code []byte, text extent) {
	if len(code) < jumpLength || r.isOpen {
		return
	}
	target := offset + jumpLength + signed32(code[1:])
	if _, toGap := r.gapAt(target); !toGap || r.reached[target] {
		return
	}
	if _, fromGap := r.gapAt(offset); !fromGap {
		l := r.listingAround(offset, text)
		if _, isInstruction := l.indexOf(int32(offset - l.start)); isInstruction {
			r.follow(target)
		}
	}
}

// pointedAt returns the offset of an address that an instruction loads.
func (r *reach) pointedAt(in instruction, offset uint64, code []byte) (uint64, bool) {
	if in.op == x86asm.LEA && in.relativeAt != 0 {
		return offset + uint64(in.length) + signed32(code[in.relativeAt:]), true
	}
	pointed, ok := r.offsetOf(uint64(in.constant))
	return pointed, ok && in.loads == loadsConstant && elf.Type(r.header.Type) == elf.ET_EXEC
}

// isLinked reports whether the bytes at an offset in a gap soon call something in the text outside it.
func (r *reach) isLinked(offset uint64) bool {
	const mostInstructions = 256
	gap, inGap := r.gapAt(offset)
	for range mostInstructions {
		if !inGap || !gap.holds(offset) || r.reached[offset] {
			break
		}
		in, code := r.instructionAt(offset)
		if in.op == 0 || in.flow == stops {
			break
		}
		if target := offset + uint64(int64(in.target)); code[0] == callOpcode && !gap.holds(target) {
			return slices.ContainsFunc(r.texts, func(text extent) bool { return text.holds(target) })
		}
		offset += uint64(in.length)
	}
	return false
}

func (r *reach) follow(start uint64) {
	for starts := []uint64{start}; len(starts) > 0; starts = starts[1:] {
		exits := false // rax has the number of a call that does not return
		for offset := starts[0]; !r.reached[offset] && !r.isOpen; {
			gap, inGap := r.gapAt(offset)
			if !inGap {
				break
			}
			in, code := r.instructionAt(offset)
			r.reached[offset] = true
			switch throughTable := len(code) > 5 && code[len(code)-6] == 0xff && code[len(code)-5]&0xc7 == 5; { // [rip+offset], for another file's
			case in.flow == jumpsIndirectly, in.flow == callsOut && in.target == in.end() && code[0] != callOpcode:
				r.isOpen = r.doubtful[gap] && !throughTable
			case in.flow == callsOut, in.flow == branches, in.flow == jumps:
				starts = append(starts, offset+uint64(int64(in.target)))
			}
			if pointed, ok := r.pointedAt(in, offset, code); ok && r.isLinked(pointed) {
				starts = append(starts, pointed)
			}
			if in.op == 0 || in.flow > branches || in.op == x86asm.SYSCALL && exits {
				break
			}
			if in.changes&(1<<rax) != 0 {
				exits = in.loads == loadsConstant && (in.constant == unix.SYS_EXIT || in.constant == unix.SYS_EXIT_GROUP)
			}
			offset += uint64(in.length)
		}
	}
}
