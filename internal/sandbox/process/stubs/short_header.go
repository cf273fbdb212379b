package stubs

// Builds up to 368b1f00 made pages of the first edition whose header ends before the list of descendants. Stubs begin in its
// place, and some differ from those of level 1. Such a page lasts as long as its process, and its forks.

// HasShortHeader tells such a page, of the first edition's size, by what it has in place of the list.
func HasShortHeader(page []byte) bool {
	const mostPID, mostSeconds, mostMicroseconds = 1 << 22, 1 << 40, 1e6
	list := page[descendantsAt:First.headerSize()]
	for ; len(list) >= descendantSize; list = list[descendantSize:] {
		if max(le.Uint32(list), le.Uint32(list[4:])) > mostPID {
			return true
		}
		for times := list[8:descendantSize]; len(times) > 0; times = times[timeSize:] {
			if le.Uint64(times) >= mostSeconds || le.Uint64(times[8:]) >= mostMicroseconds {
				return true
			}
		}
	}
	return le.Uint64(list) != 0
}

// readShort returns what a page holds if it has a short header, and notes that in it.
func (r *redirection) readShort(page *Page) []byte {
	code, known := r.short[page]
	if !known && Edition(page.Edition) == First {
		code = make([]byte, First.size())
		if page.ShortHeader = r.process.ReadMemory(page.Address, code) == nil && HasShortHeader(code); !page.ShortHeader {
			code = nil
		}
		r.short[page] = code
	}
	return code
}

// repeatedIn finds the repeated stretches of a stub that we can no longer assemble, in its page's code. Each call's part
// begins with a jump to the next one's.
func (p *placement) repeatedIn(code []byte) (repeated []extent) {
	const compareAndJump = 11 // cmp eax, NUMBER; jne next
	a := &assembler{address: p.address}
	if a.emitCopy(p.Code[:p.Call], p.original) != nil {
		return nil
	}
	at := a.here() - p.page.Address
	for i, call := range translated {
		if p.Calls&(1<<i) == 0 {
			continue
		}
		if at > uint64(len(code))-compareAndJump || le.Uint32(code[at+1:]) != call.number {
			return nil // it is no stub of ours
		}
		again := at + compareAndJump
		at = again + signed32(code[again-4:])
		if call.answer != neverInterrupted && call.answer != entriesInRSI {
			repeated = append(repeated, extent{p.page.Address + again, p.page.Address + at - jumpLength})
		}
	}
	return repeated
}
