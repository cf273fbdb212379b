package stubs

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"
	"sort"
)

// The headers are read by hand, since debug/elf is not meant for hostile files, and reads more than we need.

const (
	blockSize    = 256 << 10
	cachedBlocks = 16
	// maxTable bounds each table of headers or functions.
	maxTable   = 16 << 20
	maxHeaders = 256
)

// A blockReader reads a file in blocks, and keeps the latest. After an error it returns nothing.
type blockReader struct {
	file   io.ReaderAt
	size   uint64
	budget *Budget
	blocks map[uint64][]byte
	err    error
}

// read returns the part of a range that is in the file. The caller must not change it.
func (r *blockReader) read(offset, length uint64) []byte {
	if offset >= r.size {
		return nil
	}
	length = min(length, r.size-offset)
	var joined []byte
	for uint64(len(joined)) < length {
		at := offset + uint64(len(joined))
		block := r.block(at / blockSize)
		if block == nil {
			return nil
		}
		part := block[at%blockSize:]
		if joined == nil && uint64(len(part)) >= length {
			return part[:length:length]
		}
		joined = append(joined, part[:min(uint64(len(part)), length-uint64(len(joined)))]...)
	}
	return joined
}

func (r *blockReader) block(index uint64) []byte {
	if r.err != nil {
		return nil
	}
	if block, ok := r.blocks[index]; ok {
		return block
	}
	block := make([]byte, min(blockSize, r.size-index*blockSize))
	r.budget.Bytes -= int64(len(block))
	if r.budget.Bytes < 0 {
		r.err = ErrTooMuchCode
		return nil
	}
	// A file that has been cut short meanwhile reads as zeros.
	if _, err := r.file.ReadAt(block, int64(index*blockSize)); err != nil && err != io.EOF {
		r.err = err
		return nil
	}
	if len(r.blocks) == cachedBlocks {
		clear(r.blocks)
	}
	r.blocks[index] = block
	return block
}

// readTable returns count records, or none if they are not all there.
func readTable[T any](r *blockReader, offset, count uint64) []T {
	var record T
	size := uint64(binary.Size(record))
	if count > maxTable/size {
		return nil
	}
	table := make([]T, count)
	if _, err := binary.Decode(r.read(offset, count*size), le, table); err != nil {
		return nil
	}
	return table
}

// An extent is a range of offsets in a file.
type extent struct{ start, end uint64 }

// A program is an ELF file for x86-64.
type program struct {
	*blockReader
	header  elf.Header64
	loads   []elf.Prog64
	dynamic elf.Prog64
	// functions is the sorted table of .eh_frame_hdr: pairs of a function's start and its frame description, both
	// relative to functionsBase.
	functions     []byte
	functionsBase uint64
}

// openProgram returns nil for any other kind of file.
func openProgram(r *blockReader) *program {
	headers := readTable[elf.Header64](r, 0, 1)
	if headers == nil {
		return nil
	}
	h := headers[0]
	if !bytes.HasPrefix(h.Ident[:], []byte(elf.ELFMAG)) || elf.Class(h.Ident[elf.EI_CLASS]) != elf.ELFCLASS64 || elf.Machine(h.Machine) != elf.EM_X86_64 {
		return nil
	}
	p := &program{blockReader: r, header: h}
	for _, segment := range readTable[elf.Prog64](r, h.Phoff, min(uint64(h.Phnum), maxHeaders)) {
		switch elf.ProgType(segment.Type) {
		case elf.PT_LOAD:
			p.loads = append(p.loads, segment)
		case elf.PT_DYNAMIC:
			p.dynamic = segment
		case elf.PT_GNU_EH_FRAME:
			if p.functions == nil {
				p.readFunctions(segment)
			}
		}
	}
	return p
}

func (p *program) readFunctions(segment elf.Prog64) {
	// Every linker writes version 1, a 32-bit pointer to the frames, a 32-bit count, and 32-bit entries.
	const usualEncodings, tableAt, entrySize = "\x01\x1b\x03\x3b", 12, 8
	head := p.read(segment.Off, tableAt)
	if len(head) < tableAt || string(head[:4]) != usualEncodings {
		return
	}
	if size := uint64(le.Uint32(head[8:])) * entrySize; size <= maxTable {
		p.functions = p.read(segment.Off+tableAt, size)
		p.functionsBase = segment.Vaddr
	}
}

func (p *program) sections() []elf.Section64 {
	return readTable[elf.Section64](p.blockReader, p.header.Shoff, uint64(p.header.Shnum))
}

// text returns the parts of the file that hold instructions, in order. Executable segments often hold constants
// too, so sections are preferred.
func (p *program) text() []extent {
	var found []extent
	add := func(offset, size uint64) {
		if offset < p.size {
			found = append(found, extent{offset, offset + min(size, p.size-offset)})
		}
	}
	for _, section := range p.sections() {
		if elf.SectionType(section.Type) == elf.SHT_PROGBITS && elf.SectionFlag(section.Flags)&elf.SHF_EXECINSTR != 0 {
			add(section.Off, section.Size)
		}
	}
	if found == nil {
		for _, load := range p.loads {
			if elf.ProgFlag(load.Flags)&elf.PF_X != 0 {
				add(load.Off, load.Filesz)
			}
		}
	}
	slices.SortFunc(found, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	var disjoint []extent
	var end uint64
	for _, e := range found {
		if e.end > end {
			disjoint = append(disjoint, extent{max(e.start, end), e.end})
			end = e.end
		}
	}
	return disjoint
}

func (p *program) addressOf(offset uint64) (uint64, bool) {
	for _, load := range p.loads {
		if offset-load.Off < load.Filesz {
			return load.Vaddr + offset - load.Off, true
		}
	}
	return 0, false
}

func (p *program) offsetOf(address uint64) (uint64, bool) {
	for _, load := range p.loads {
		if address-load.Vaddr < load.Filesz {
			return load.Off + address - load.Vaddr, true
		}
	}
	return 0, false
}

func signed32(b []byte) uint64 { return uint64(int32(le.Uint32(b))) }

// functionAt returns the function around an offset, if the unwinding tables describe one.
func (p *program) functionAt(offset uint64) (extent, bool) {
	address, ok := p.addressOf(offset)
	if !ok {
		return extent{}, false
	}
	startOf := func(i int) uint64 { return p.functionsBase + signed32(p.functions[8*i:]) }
	i := sort.Search(len(p.functions)/8, func(i int) bool { return startOf(i) > address }) - 1
	if i < 0 {
		return extent{}, false
	}
	// A frame description holds its own length, a pointer, the function's start relative to that field, and its size.
	const pointerAt, startAt, sizeAt, length = 4, 8, 12, 16
	described := p.functionsBase + signed32(p.functions[8*i+4:])
	at, ok := p.offsetOf(described)
	if !ok {
		return extent{}, false
	}
	description := p.read(at, length)
	if len(description) < length || described+startAt+signed32(description[startAt:]) != startOf(i) {
		return extent{}, false
	}
	before, size := address-startOf(i), uint64(le.Uint32(description[sizeAt:]))
	if before >= size || before > offset || p.isSignalFrame(at+pointerAt-uint64(le.Uint32(description[pointerAt:]))) {
		return extent{}, false
	}
	return extent{offset - before, offset - before + size}, true
}

// isSignalFrame takes the offset of the common part of a frame description. The code that signal handlers return
// to is described from one byte before it, which may be in the middle of an instruction.
func (p *program) isSignalFrame(common uint64) bool {
	const augmentationAt, longest = 9, 8
	augmentation, _, _ := bytes.Cut(p.read(common+augmentationAt, longest), []byte{0})
	return bytes.ContainsRune(augmentation, 'S')
}
