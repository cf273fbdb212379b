package stubs

import (
	"bytes"
	"debug/elf"
	"slices"

	"golang.org/x/sys/unix"
)

// The filter cannot see how long a readv or a writev is. So a Template's stubs add up the lengths, and announce a large one first,
// by a pread or a pwrite that is sure to fail. The host admits that as it would the call itself (journal/bugs/one-large-read.md).
//
// They look only at a short vector just above the stack pointer, as C++ streams and musl's stdio have. Reading any other could crash
// a program that the kernel would have given EFAULT.

// Announcing is both the buffer and the offset of an announcement.
const Announcing = ^uint64(0)

var vectorCalls = map[string]uint32{"readv": unix.SYS_READV, "writev": unix.SYS_WRITEV}

func isVectorCall(number uint32) bool { return number == unix.SYS_READV || number == unix.SYS_WRITEV }

// announces is true of a site at the start of a C library's readv or writev. Captures leave these alone.
func (site *Site) announces() bool { return isVectorCall(site.Sequel.GetNumber()) }

// considerVector is for a call that is evidently one of those. Older glibc calls a function just before it, from which on
// a thread can be cancelled at any instruction, and a stub cannot be unwound.
func (s *search) considerVector(l *listing, call int) {
	for i := call; l.jumpsTo[l.all[i].at] == nil && i > max(call-evidence, 0); i-- {
		if l.all[i-1].flow == callsOut {
			return
		}
	}
	if site := l.siteFor(call, 0); site != nil && site.Replaced <= site.Call && len(s.vectors) < maxSites { // or it would block in its stub
		s.vectors = append(s.vectors, site)
	}
}

// addVectorSites follows the scan. In a C library's own readv and writev the jump goes at the start, where it serves every way to the call.
func (s *search) addVectorSites() {
	if s.cancellable == 0 && s.vectors == nil {
		return
	}
	texts := s.text()
	for number, offset := range s.exported(vectorCalls) {
		i := slices.IndexFunc(texts, func(text extent) bool { return text.start <= offset && offset < text.end })
		if i < 0 {
			continue
		}
		if l := s.listingAround(offset, texts[i]); l.wholeFunction && l.start == offset {
			s.addLater(l.siteFrom(0, &Sequel{CallOffset: offset, Number: number}))
			s.vectors = slices.DeleteFunc(s.vectors, func(site *Site) bool { return l.start <= site.Offset && site.Offset < l.end })
		}
	}
	for _, site := range s.vectors {
		s.addLater(site)
	}
}

// exported returns the offsets of the functions with those names, by their values in wanted.
func (p *program) exported(wanted map[string]uint32) map[uint32]uint64 {
	found, sections := map[uint32]uint64{}, p.sections()
	i := slices.IndexFunc(sections, func(s elf.Section64) bool { return elf.SectionType(s.Type) == elf.SHT_DYNSYM })
	if i < 0 || int(sections[i].Link) >= len(sections) {
		return nil
	}
	names := p.read(sections[sections[i].Link].Off, min(sections[sections[i].Link].Size, maxTable))
	for _, symbol := range readTable[elf.Sym64](p.blockReader, sections[i].Off, sections[i].Size/elf.Sym64Size) {
		p.budget.Instructions--
		if elf.ST_TYPE(symbol.Info) != elf.STT_FUNC || symbol.Shndx == 0 || int(symbol.Name) >= len(names) {
			continue
		}
		const longestName = 16
		name, _, _ := bytes.Cut(names[symbol.Name:min(int(symbol.Name)+longestName, len(names))], []byte{0})
		if offset, ok := p.offsetOf(symbol.Value); ok && wanted[string(name)] != 0 {
			found[wanted[string(name)]] = offset
		}
	}
	return found
}

// announcingRoutine takes the registers of a system call, and its number in ecx. It changes only r11 and the flags.
func (a *assembler) announcingRoutine() {
	const mostParts, nearStack = 8, 1024
	a.emit(0x44, 0x8d, 0x59, 256-unix.SYS_READV, 0x41, 0x83, 0xfb, 1) // lea r11d, [rcx-SYS_readv]; cmp r11d, 1
	others := []func(){a.skip(shortIfAbove)}
	a.emit(0x49, 0x89, 0xf3, 0x49, 0x29, 0xe3) // mov r11, rsi; sub r11, rsp
	a.emitWith32(nearStack, 0x49, 0x81, 0xfb)  // cmp r11, nearStack
	others = append(others, a.skip(shortIfAbove))
	a.emit(0x44, 0x8d, 0x5a, 0xff, 0x41, 0x83, 0xfb, mostParts-1) // lea r11d, [rdx-1]; cmp r11d, mostParts-1
	others = append(others, a.skip(shortIfAbove))
	a.emit(0x50, 0x51, 0x56, 0x52, 0x41, 0x52, 0x31, 0xd2) // push rax; push rcx; push rsi; push rdx; push r10; xor edx, edx
	part := a.here()
	a.emit(0x48, 0x03, 0x56, 8, 0x48, 0x83, 0xc6, 16, 0x41, 0x83, 0xeb, 1) // add rdx, [rsi+length]; add rsi, 16; sub r11d, 1
	a.back(shortIfNotBelow, part)
	a.emitWith32(LeastLargeCall, 0x48, 0x81, 0xfa) // cmp rdx, LeastLargeCall
	small := a.skip(shortIfBelow)
	a.emit(0x48, 0x83, 0xce, 0xff, 0x49, 0x89, 0xf2) // or rsi, Announcing; mov r10, rsi
	again := a.here()
	a.emit(0x8b, 0x44, 0x24, 24, 0x83, 0xe8, unix.SYS_READV-unix.SYS_PREAD64) // mov eax, rcx's; sub eax, the way to pread or pwrite
	a.emit(syscallOpcode...)
	a.emit(0x48, 0x83, 0xf8, 0xfc) // cmp rax, -EINTR
	a.back(shortIfEqual, again)
	small()
	a.emit(0x41, 0x5a, 0x5a, 0x5e, 0x59, 0x58) // pop r10; pop rdx; pop rsi; pop rcx; pop rax
	for _, land := range others {
		land()
	}
	a.emit(ret)
}
