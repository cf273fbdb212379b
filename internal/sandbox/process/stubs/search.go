package stubs

import (
	"bytes"
	"cmp"
	"context"
	"debug/elf"
	"fmt"
	"io"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

const (
	syscallLength = 2
	jumpLength    = 5
	// maxSiteCode bounds the code that moves to one stub.
	maxSiteCode = 96
	// maxSites bounds those of one file. The most that we have seen is a few hundred.
	maxSites = 2048
	// A larger function is decoded only around each candidate, like code that no table describes.
	maxFunction = 256 << 10
	// Decoding that starts at any byte falls into step with the real instructions within a few dozen.
	surroundings = 512
	// Outside known functions, a system call is code if this many instructions before it look like a compiler's.
	evidence = 24
	// maxQuestions bounds the search for one call's number.
	maxQuestions = 4096
)

var syscallOpcode = []byte{0x0f, 0x05}

// beforeCancellable leads up to the call that musl makes for every cancellation point, as glibc does since 2.41. Their
// signal handlers cancel a thread only at those addresses, so it must not go through a stub. Its callers get sequels instead.
var beforeCancellable = []byte{
	0x49, 0x89, 0xfb, 0x48, 0x89, 0xf0, 0x48, 0x89, 0xd7, // mov r11, rdi; mov rax, rsi; mov rdi, rdx
	0x48, 0x89, 0xce, 0x4c, 0x89, 0xc2, 0x4d, 0x89, 0xca, // mov rsi, rcx; mov rdx, r8; mov r10, r9
	0x4c, 0x8b, 0x44, 0x24, 0x08, 0x4c, 0x8b, 0x4c, 0x24, 0x10, // mov r8, [rsp+8]; mov r9, [rsp+16]
	0x4c, 0x89, 0x5c, 0x24, 0x08, // mov [rsp+8], r11
}

// Search finds the sites in a file. One that is not an ELF file for x86-64 has none. It fails only if the file
// cannot be read, if ctx ends, or with ErrTooMuchCode.
func Search(ctx context.Context, file io.ReaderAt, size int64, budget *Budget) (found *Findings, err error) {
	defer func() {
		if recover() != nil { // x86asm is not hardened against arbitrary bytes
			found, err = &Findings{Obstacle: "its code cannot be decoded", Edition: currentSearch}, nil
		}
	}()
	reader := &blockReader{file: file, size: uint64(size), budget: budget, blocks: map[uint64][]byte{}}
	s := &search{program: openProgram(reader), found: &Findings{Edition: currentSearch}}
	if s.program == nil {
		return s.found, reader.err
	}
	s.relocated = s.textRelocations()
	if err := s.scan(ctx, pattern{syscallOpcode, s.consider}, pattern{[]byte(elf.ELFMAG), s.noteCarried}); err != nil {
		return nil, err
	}
	if s.cancellable != 0 {
		if err := s.scan(ctx, pattern{[]byte{callOpcode}, s.considerCaller}); err != nil {
			return nil, err
		}
	}
	s.addVectorSites()
	s.found.dropOverlaps()
	if err := s.spareData(ctx); err != nil {
		return nil, err
	}
	return s.found, nil
}

// spareData marks the sites that are not shown to be code, and reports a call that is code and has no site.
func (s *search) spareData(ctx context.Context) error {
	sites, calls := slices.Concat(s.found.Sites, s.found.LaterSites), slices.Clone(s.cramped)
	for _, site := range sites {
		calls = append(calls, site.Offset+uint64(site.Call))
	}
	isData, err := s.dataFinder(ctx, calls)
	if err != nil {
		return err
	}
	for _, site := range sites {
		if isData(site.Offset + uint64(site.Call)) {
			site.Calls |= spared
		}
	}
	if cramped := slices.DeleteFunc(s.cramped, isData); len(cramped) > 0 {
		s.found.Obstacle = fmt.Sprintf("the system call at offset %#x leaves no room for a jump", cramped[0])
	}
	if s.budget.Instructions < 0 {
		return ErrTooMuchCode
	}
	return nil
}

// A pattern has consider called wherever the text has an opcode, with the bytes from there on.
type pattern struct {
	opcode   []byte
	consider func(offset uint64, code []byte, text extent)
}

func (s *search) scan(ctx context.Context, patterns ...pattern) error {
	for _, text := range s.text() {
		for start := text.start; start < text.end; start += blockSize {
			// Each piece has the start of the next, for an instruction that lies across them.
			piece := s.read(start, min(blockSize+jumpLength, text.end-start))
			for _, p := range patterns {
				for i := 0; ; i++ {
					if err := cmp.Or(s.err, ctx.Err()); err != nil {
						return err
					}
					next := bytes.Index(piece[i:], p.opcode)
					if i += next; next < 0 || i >= blockSize {
						break
					}
					p.consider(start+uint64(i), piece[i:], text)
					if s.budget.Instructions < 0 {
						return ErrTooMuchCode
					}
				}
			}
		}
	}
	return s.err
}

type search struct {
	*program
	found *Findings
	// latest is kept because a function's candidates come one after another.
	latest *listing
	// cancellable is the offset of the call that follows beforeCancellable, if there is one.
	cancellable uint64
	relocated   []uint64 // see textRelocations
	carried     []extent // the ELF files within the text
	vectors     []*Site  // see addVectorSites
	cramped     []uint64 // the calls that may be stat, and leave no room for a jump
}

// consider looks at two bytes that would be a system call, if an instruction starts there.
func (s *search) consider(offset uint64, _ []byte, text extent) {
	l := s.listingAround(offset, text)
	call, isInstruction := l.indexOf(int32(offset - l.start))
	if !isInstruction || l.all[call].op != x86asm.SYSCALL {
		return
	}
	if bytes.HasSuffix(l.code[:l.all[call].at], beforeCancellable) {
		s.cancellable = offset
		return
	}
	numbers := l.numbersAt(call, s.budget)
	calls := callsAmong(numbers)
	if calls == 0 {
		s.considerForLater(l, call, numbers)
		return
	}
	if !l.wholeFunction && numbers == nil && !l.looksCompiled(call) {
		return
	}
	var floor int32
	if n := len(s.found.Sites); n > 0 {
		previous := s.found.Sites[n-1]
		floor = int32(max(previous.end(), l.start) - l.start)
	}
	site := l.siteFor(call, floor)
	switch {
	case !calls.namesFiles() && (site == nil || len(s.found.Sites) == maxSites): // it is then as in a new process
	case len(s.found.Sites) == maxSites || len(s.cramped) == maxSites:
		s.found.Obstacle = fmt.Sprintf("it has over %d system calls that may be stat", maxSites)
	case site == nil:
		s.cramped = append(s.cramped, offset)
	default:
		site.Calls |= uint32(calls)
		s.found.Sites = append(s.found.Sites, site)
		s.budget.Instructions -= SiteCost
	}
}

func (site *Site) end() uint64 { return site.Offset + uint64(len(site.Code)) }

func (s *search) listingAround(offset uint64, text extent) *listing {
	if l := s.latest; l != nil && l.wholeFunction && l.start <= offset && offset < l.end {
		return l
	}
	around := extent{offset - min(surroundings, offset-text.start), min(offset+surroundings, text.end)}
	function, known := s.functionAt(offset)
	if known && function.start >= text.start && function.end <= text.end && function.end-function.start <= maxFunction {
		if l := s.decode(function, text); l.firstUndecoded < 0 {
			l.wholeFunction = true
			s.latest = l
			return l
		}
	}
	return s.decode(around, text)
}

// A listing is a stretch of decoded code.
type listing struct {
	extent
	code []byte
	all  []instruction
	// wholeFunction says that it is a function, decoded without a gap from its first instruction to its last.
	wholeFunction  bool
	firstUndecoded int
	// jumpsTo has, for each address that is jumped to, the instructions that do so.
	jumpsTo map[int32][]int
}

// decode also takes in the padding that follows, which a jump may overwrite.
func (s *search) decode(e, text extent) *listing {
	const alignment = 16
	l := &listing{extent: e, firstUndecoded: -1, jumpsTo: map[int32][]int{}}
	l.code = s.read(e.start, min(e.end+alignment, text.end)-e.start)
	for at := 0; at < len(l.code); {
		in := decodeAt(l.code, at)
		offset := e.start + uint64(at)
		if offset >= e.end && (!in.isPadding() || offset%alignment == 0) {
			break
		}
		switch {
		case in.op == 0 && l.firstUndecoded < 0:
			l.firstUndecoded = at
		case in.flow == branches, in.flow == jumps, in.flow == callsOut && in.target != in.end():
			l.jumpsTo[in.target] = append(l.jumpsTo[in.target], len(l.all))
		}
		if s.isRelocated(extent{offset, offset + uint64(in.length)}) {
			in.movable, in.relocated, in.loads = false, true, loadsNothing
		}
		l.all = append(l.all, in)
		at += int(in.length)
	}
	s.budget.Instructions -= int64(len(l.all))
	return l
}

func (l *listing) indexOf(at int32) (int, bool) {
	return slices.BinarySearchFunc(l.all, at, func(in instruction, at int32) int { return cmp.Compare(in.at, at) })
}

// looksCompiled tells code from the tables that some libraries keep among it.
func (l *listing) looksCompiled(call int) bool {
	const after = 2
	if call+after >= len(l.all) {
		return false
	}
	nearby := l.all[max(call-evidence, 0) : call+after+1]
	return !slices.ContainsFunc(nearby, func(in instruction) bool { return in.unusual })
}

// fallsInto reports whether the instruction before i leads to it.
func (l *listing) fallsInto(i int) bool {
	return i > 0 && l.all[i-1].flow <= branches
}

// numbersAt follows the number of a system call back to the constants that it comes from. If any path leads elsewhere,
// it may be any call, and the result is nil.
func (l *listing) numbersAt(call int, budget *Budget) (numbers []uint32) {
	// A question is what a register holds on entry to an instruction.
	type question struct {
		instruction int
		register    register
	}
	asked := map[question]bool{}
	for open := []question{{call, rax}}; len(open) > 0; {
		q := open[len(open)-1]
		open = open[:len(open)-1]
		if asked[q] {
			continue
		}
		asked[q] = true
		here := &l.all[q.instruction]
		previous := slices.Clone(l.jumpsTo[here.at])
		if l.fallsInto(q.instruction) {
			previous = append(previous, q.instruction-1)
		}
		// Nothing leads to the padding after a jump. But without tables a function may start after it, with arguments.
		deadEnd := here.isPadding() && (l.wholeFunction || callerSaved&(1<<q.register) == 0)
		if q.instruction == 0 || len(previous) == 0 && !deadEnd || len(asked) > maxQuestions {
			return nil
		}
		budget.Instructions -= int64(len(previous))
		for _, i := range previous {
			switch in := &l.all[i]; {
			case in.flow == callsOut && i != q.instruction-1:
				return nil
			case in.changes&(1<<q.register) == 0:
				open = append(open, question{i, q.register})
			case in.loads == loadsConstant:
				numbers = append(numbers, in.constant)
			case in.loads == loadsRegister:
				open = append(open, question{i, in.source})
			default:
				return nil
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// siteFor chooses the instructions that give way to the jump, none of them before floor. No branch may lead
// between the first of them and the call, or into the jump. It returns nil if there is no such choice.
func (l *listing) siteFor(call int, floor int32) *Site {
	callAt := l.all[call].at
	first := call
	for first > 0 && l.jumpsTo[l.all[first].at] == nil {
		in := &l.all[first-1]
		if !in.movable || in.isPadding() || in.at < floor || callAt-in.at > maxSiteCode/2 {
			break
		}
		first--
	}
	site := func(from int, replacedEnd int32) *Site {
		start, end := l.all[from].at, max(replacedEnd, l.all[call].end())
		return &Site{
			Offset: l.start + uint64(start), Code: bytes.Clone(l.code[start:end]),
			Call: uint32(callAt - start), Replaced: uint32(replacedEnd - start), Calls: l.sparesStack(call),
		}
	}
	// One long instruction is best: nothing can lead into the middle of it, not even a jump or a signal handler's
	// return that we do not know of.
	for i := call - 1; i >= first; i-- {
		if l.all[i].length >= jumpLength {
			return site(i, l.all[i].end())
		}
	}
	// Next come several before the call. Calls that are not translated are then still made where they were.
	for i := call - 1; i >= first; i-- {
		if callAt-l.all[i].at >= jumpLength {
			return site(i, callAt)
		}
	}
	// Otherwise the call itself moves, and what follows it if need be.
	end := l.all[call].end()
	for i := call + 1; end-l.all[first].at < jumpLength; i++ {
		if i == len(l.all) || l.jumpsTo[end] != nil || !l.canFollowInStub(i) {
			return nil
		}
		end = l.all[i].end()
	}
	if callAt < floor {
		return nil
	}
	return site(first, end)
}

// sparesStack returns spared if code near a call keeps something below the red zone, where a stub would overwrite it.
func (l *listing) sparesStack(call int) uint32 {
	if slices.ContainsFunc(l.all[max(call-evidence, 0):call], func(in instruction) bool { return in.belowRedZone }) {
		return spared
	}
	return 0
}

func (l *listing) canFollowInStub(i int) bool {
	in, previous := &l.all[i], &l.all[i-1]
	switch {
	case in.relocated, previous.flow == branches: // a branch's copy is longer, so it must be the last
		return false
	case previous.flow != goesOn, previous.isPadding():
		return in.isPadding()
	case in.flow == branches:
		return conditionalJumps[in.op]
	}
	return in.movable || in.flow == jumps || in.op == x86asm.RET
}
