package stubs

import (
	"bytes"
	"cmp"
	"slices"
)

// This file has the sites that only the second edition redirects.
//
// An open or a wait may block for long, and a debugger or pthread_cancel then unwinds the stack, which it could not do
// from a stub. So where it can, the jump replaces what follows such a call: its sequel.
//
// musl, and glibc since 2.41, make all cancellable calls in one function, which has no room after the call. There the
// sequels are those of its callers, and one instruction is changed so that it leaves the call's number on the stack.

const callOpcode = 0xe8

var (
	leavesFlag   = beforeCancellable[len(beforeCancellable)-jumpLength:] // which nothing reads
	leavesNumber = []byte{0x48, 0x89, 0x44, 0x24, 0x08}                  // mov [rsp+8], rax
)

// considerForLater is for a call whose numbers are evident, and that the first edition leaves alone.
func (s *search) considerForLater(l *listing, call int, numbers []uint32) {
	if len(numbers) == 1 && slices.Contains(transfers, numbers[0]) {
		s.addLater(l.errorHandlerOf(call, &Sequel{CallOffset: l.start + uint64(l.all[call].at), Number: numbers[0]}))
	}
	if len(numbers) == 1 && isVectorCall(numbers[0]) {
		s.considerVector(l, call)
	}
	if !slices.ContainsFunc(numbers, isForSecond) {
		return
	}
	var site *Site
	if len(numbers) == 1 && mayBlock(numbers[0]) {
		site = l.sequelOf(call, &Sequel{CallOffset: l.start + uint64(l.all[call].at), Number: numbers[0]})
	}
	s.addLater(cmp.Or(site, l.siteFor(call, 0)))
}

// considerCaller looks at bytes that may be a call of the function that makes cancellable calls.
func (s *search) considerCaller(offset uint64, code []byte, text extent) {
	const longestCheck = 24 // from the function's start to beforeCancellable
	if len(code) < jumpLength || s.cancellable-uint64(len(beforeCancellable))-(offset+jumpLength+signed32(code[1:])) > longestCheck {
		return
	}
	l := s.listingAround(offset, text)
	if call, isInstruction := l.indexOf(int32(offset - l.start)); isInstruction {
		s.addLater(l.sequelOf(call, &Sequel{CallOffset: s.cancellable, Cancellable: true}))
	}
}

func (s *search) addLater(site *Site) {
	if site != nil && len(s.found.LaterSites) < maxSites {
		s.found.LaterSites = append(s.found.LaterSites, site)
		s.budget.Instructions -= SiteCost
	}
}

// sequelOf returns nil unless enough of the instructions after a call can move, and only that call leads to them.
func (l *listing) sequelOf(call int, sequel *Sequel) *Site {
	if call+1 == len(l.all) {
		return nil
	}
	site := l.siteFrom(call+1, sequel)
	if site != nil {
		site.Calls = l.sparesStack(call)
	}
	return site
}

func (l *listing) siteFrom(first int, sequel *Sequel) *Site {
	start := l.all[first].at
	end := start
	for i := first; end-start < jumpLength; i++ {
		if i == len(l.all) || l.jumpsTo[end] != nil {
			return nil
		}
		if in := &l.all[i]; i == first && (!in.movable || in.isPadding()) || i > first && !l.canFollowInStub(i) {
			return nil
		}
		end = l.all[i].end()
	}
	return &Site{Offset: l.start + uint64(start), Code: bytes.Clone(l.code[start:end]), Replaced: uint32(end - start), Sequel: sequel}
}

// dropOverlaps sorts the later sites. The others come first, as saved processes have them redirected already.
func (f *Findings) dropOverlaps() {
	slices.SortStableFunc(f.LaterSites, func(a, b *Site) int { return byOffset(a, b.Offset) })
	var end uint64
	f.LaterSites = slices.DeleteFunc(f.LaterSites, func(site *Site) bool {
		next, _ := slices.BinarySearchFunc(f.Sites, site.end(), byOffset)
		if site.Offset < end || next > 0 && f.Sites[next-1].end() > site.Offset {
			return true
		}
		end = site.end()
		return false
	})
}

// prepareSequel takes the address of the site's system call.
func (r *redirection) prepareSequel(site *Site, c Code, call uint64) error {
	if call < c.Start+jumpLength || call > c.End-syscallLength {
		return &siteError{site, "its call is in another mapping"}
	}
	if !site.Sequel.Cancellable {
		return nil
	}
	present := make([]byte, jumpLength)
	if err := r.process.ReadMemory(call-jumpLength, present); err != nil {
		return err
	}
	if !bytes.Equal(present, leavesFlag) && !bytes.Equal(present, leavesNumber) {
		return &siteError{site, "its call has been changed, as by a debugger"}
	}
	r.edits = append(r.edits, Write{call - jumpLength, leavesNumber})
	return nil
}

// sequelStub is this:
//
//	mov rcx, the call's number
//	call the routine for sequels
//	the site's instructions
//	jmp to the instruction after them
func (a *assembler) sequelStub(site *Site, original uint64, page *Page) (*stub, error) {
	if site.Sequel.Cancellable {
		a.emit(0x48, 0x8b, 0x0c, 0x24) // mov rcx, [rsp]
	} else {
		a.emit(le.AppendUint32([]byte{0xb9}, site.Sequel.Number)...) // mov ecx, number
	}
	if site.announces() {
		a.callRoutine(page.Address + announceAt)
	} else {
		a.callRoutine(page.Address + page.routines().sequel)
	}
	s := &stub{movedCall: a.here()}
	if err := a.emitCopy(site.Code, original); err != nil {
		return nil, err
	}
	a.emitRelative(original+uint64(len(site.Code)), jumpOpcode)
	return a.finish(s)
}
