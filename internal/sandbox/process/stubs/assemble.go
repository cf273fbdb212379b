package stubs

import (
	"errors"
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// The header of a page. The devices come in pairs: as stat has them, and then as statx does.
const (
	deviceNowAt    = 8
	deviceBirthAt  = 24
	statxVariant   = 8
	highestInodeAt = 40
	takenInodesAt  = 44 // see setApartIfTaken
	usedAt         = 48
	descendantsAt  = usedAt + usedSize
)

// A Disk is the mount that holds a sandbox's files.
type Disk struct {
	Device uint64
	// HighestInode is that of its lower layer. New files get higher numbers.
	HighestInode uint32
}

// Header returns what the start of a page must hold while the process runs on a disk.
func Header(page *Page, disk Disk, used Used) []byte {
	edition := Edition(page.Edition)
	header := []byte(edition.magic())
	for _, device := range []uint64{disk.Device, page.BirthDevice} {
		header = le.AppendUint64(header, device)
		header = le.AppendUint64(header, uint64(unix.Minor(device))<<32|uint64(unix.Major(device)))
	}
	// When the newest files have been deleted, their numbers are given to new ones.
	header = le.AppendUint32(header, min(page.HighestInode, disk.HighestInode))
	var taken uint32
	if page.showsConstants() && disk.HighestInode != math.MaxUint32 {
		taken = disk.HighestInode
	}
	header = slices.Concat(le.AppendUint32(header, taken), used.encode())
	if page.ShortHeader {
		return header
	}
	return append(header, used.encodeDescendants(edition)...)
}

// An answer says where a call leaves the numbers of files, or CPU times.
type answer int

const (
	statInRSI answer = iota
	statInRDX
	statxInR8
	entriesInRSI
	// neverInterrupted is for a call that has no such numbers, and is made again after EINTR.
	neverInterrupted
	usageInRSI
	ticksInRDI
	timespecInRSI
)

// An assembler builds code that is to lie at an address.
type assembler struct {
	address uint64
	code    []byte
	tooFar  bool
	edition Edition
	// outward has the places in code that hold a distance to somewhere outside the page, if that is set.
	page    *Page
	outward []int
}

func (a *assembler) here() uint64 { return a.address + uint64(len(a.code)) }

func (a *assembler) emit(code ...byte) { a.code = append(a.code, code...) }

// emitRelative emits an instruction that ends with the distance to an address.
func (a *assembler) emitRelative(target uint64, opcode ...byte) {
	a.emit(opcode...)
	a.emit(0, 0, 0, 0)
	a.putDistance(len(a.code)-4, a.here(), target)
}

func (a *assembler) putDistance(at int, from, to uint64) {
	distance := int64(to - from)
	a.tooFar = a.tooFar || distance != int64(int32(distance))
	le.PutUint32(a.code[at:], uint32(distance))
	if a.page != nil && !a.page.holds(to) {
		a.outward = append(a.outward, at)
	}
}

const (
	jumpOpcode       = 0xe9
	loadOpcode       = 0xb8
	farIfEqual       = 0x84
	farIfNotEqual    = 0x85
	farIfNegative    = 0x88
	farIfPositive    = 0x89
	shortIfNegative  = 0x78
	shortIfAbove     = 0x77
	shortIfNotBelow  = 0x73
	shortJump        = 0xeb
	shortIfRCXIsZero = 0xe3
	shortIfBelow     = 0x72
	shortIfEqual     = 0x74
	shortIfNotEqual  = 0x75
	shortIfNotAbove  = 0x76
	shortIfNotMore   = 0x7e
)

// skip emits a short jump, which leads to wherever the result is called.
func (a *assembler) skip(opcode byte) (land func()) {
	a.emit(opcode, 0)
	from := len(a.code)
	return func() {
		if len(a.code)-from > math.MaxInt8 {
			panic("a short jump is too long") // no program's code lies within one
		}
		a.code[from-1] = byte(len(a.code) - from)
	}
}

// skipFar is skip for any distance.
func (a *assembler) skipFar(opcode ...byte) (land func()) {
	a.emitRelative(a.here(), opcode...)
	from := len(a.code)
	return func() { le.PutUint32(a.code[from-4:], uint32(len(a.code)-from)) }
}

func (a *assembler) loadNumber(number uint32) { a.emit(le.AppendUint32([]byte{loadOpcode}, number)...) } // mov eax, number

// emitCopy emits instructions that were at an address. Each keeps its offset, since only the last may grow.
func (a *assembler) emitCopy(code []byte, from uint64) error {
	for at := 0; at < len(code); {
		in := decodeAt(code, at)
		text, end := code[at:in.end()], from+uint64(in.end())
		target := from + uint64(int64(in.target))
		switch {
		case in.flow == jumps:
			a.emitRelative(target, jumpOpcode)
			return nil // only padding follows
		case conditionalJumps[in.op]:
			condition := text[len(text)-2]
			if len(text) > jumpLength {
				condition = text[len(text)-jumpLength]
			}
			a.emitRelative(target, 0x0f, 0x80|condition&0x0f)
		case in.relativeAt != 0:
			a.emit(text...)
			field := len(a.code) - len(text) + int(in.relativeAt)
			a.putDistance(field, a.here(), end+signed32(a.code[field:]))
		case in.movable, in.flow == stops:
			a.emit(text...)
		default:
			return errors.New("an instruction that cannot be moved")
		}
		at = int(in.end())
	}
	return nil
}

// A stub is the code for one site, in one place.
//
//	       the site's instructions before the call
//	       cmp eax, NUMBER; jne next        for each call that may need translating
//	again: mov eax, NUMBER; syscall
//	       translate the answer, or after EINTR jump to again
//	       jmp to the instruction after the call
//	next:  touch a futex's word, if the site may make any call
//	       jmp to the call, for any other; or, if the jump to here has replaced it,
//	       the call and the site's instructions after it
type stub struct {
	code    []byte
	outward []int // see assembler
	// movedCall is the address of the copy of the call, if the original has been replaced; or of a sequel's copy.
	movedCall uint64
	// repeated are the stretches from an "again" to the end of its translation, for the calls that change nothing.
	repeated []extent
}

// assemble returns the stub at an address in a page, for a site whose code is at another.
func assemble(site *Site, original uint64, page *Page, address uint64) (*stub, error) {
	a := &assembler{address: address, page: page}
	if site.handlesErrors() {
		return a.errorStub(site, original, page)
	}
	if site.Sequel != nil {
		return a.sequelStub(site, original, page)
	}
	s := new(stub)
	if err := a.emitCopy(site.Code[:site.Call], original); err != nil {
		return nil, err
	}
	var returns []int // where the jumps to the instruction after the call end
	if Edition(page.Edition) == Second {
		a.callRoutine(page.Address + page.routines().dispatch)
		other := a.skip(shortIfRCXIsZero)
		a.emit(jumpOpcode, 0, 0, 0, 0)
		other()
		returns = append(returns, len(a.code))
	} else {
		for i, call := range translated {
			if site.Calls&(1<<i) == 0 {
				continue
			}
			next := a.unlessNumber(call.number)
			s.repeated = append(s.repeated, a.callTranslated(call, page.Address)...)
			a.emit(jumpOpcode, 0, 0, 0, 0)
			returns = append(returns, len(a.code))
			next()
		}
		if callSet(site.Calls) == anyCall {
			a.touchFutex()
		}
	}
	afterCall := original + uint64(site.Call) + syscallLength
	if site.Replaced > site.Call {
		s.movedCall = a.here()
		a.emit(syscallOpcode...)
		if err := a.emitCopy(site.Code[site.Call+syscallLength:], afterCall); err != nil {
			return nil, err
		}
		a.emitRelative(original+uint64(len(site.Code)), jumpOpcode)
		afterCall = s.movedCall + syscallLength
	} else {
		a.emitRelative(original+uint64(site.Call), jumpOpcode)
	}
	for _, end := range returns {
		a.putDistance(end-4, address+uint64(end), afterCall)
	}
	return a.finish(s)
}

func (a *assembler) finish(s *stub) (*stub, error) {
	if a.tooFar {
		return nil, errors.New("no room near enough to its code")
	}
	s.code, s.outward = a.code, a.outward
	return s, nil
}

// unlessNumber emits a jump that is taken for any other call.
func (a *assembler) unlessNumber(number uint32) (land func()) {
	a.emit(le.AppendUint32([]byte{0x3d}, number)...) // cmp eax, number
	return a.skipFar(0x0f, farIfNotEqual)
}

// callTranslated returns the stretches that are repeated, the innermost first.
func (a *assembler) callTranslated(call translatedCall, header uint64) (repeated []extent) {
	again := a.here()
	if call.answer == usageInRSI || call.answer == ticksInRDI {
		repeated = append(repeated, a.callForCPU(call, header+usedAt))
	} else {
		a.callAndTranslate(call, header)
	}
	if call.answer != neverInterrupted && call.answer != entriesInRSI {
		repeated = append(repeated, extent{again, a.here()})
	}
	return repeated
}

func (a *assembler) callAndTranslate(call translatedCall, header uint64) {
	again := a.here()
	a.loadNumber(call.number)
	a.emit(syscallOpcode...)
	switch call.answer {
	case neverInterrupted:
		a.emit(0x48, 0x83, 0xf8, 0xfc) // cmp rax, -EINTR
		a.emit(shortIfEqual, byte(again-a.here()-2))
		if call.number == unix.SYS_MADVISE {
			a.discardIfAsked()
		}
	case entriesInRSI:
		a.translateEntries(header)
	default:
		a.translateStat(header, call.answer)
	}
}

// DiscardInstead is the error with which the host has a stub make its MADV_FREE as MADV_DONTNEED.
const DiscardInstead = unix.ENOTRECOVERABLE

func (a *assembler) discardIfAsked() {
	swapAdvice := []byte{0x48, 0x83, 0xf2, unix.MADV_FREE ^ unix.MADV_DONTNEED} // xor rdx, ...
	a.emit(le.AppendUint32([]byte{0x48, 0x3d}, ^uint32(DiscardInstead)+1)...)   // cmp rax, -DiscardInstead
	other := a.skip(shortIfNotEqual)
	a.emit(swapAdvice...)
	a.loadNumber(unix.SYS_MADVISE)
	a.emit(syscallOpcode...)
	a.emit(swapAdvice...)
	other()
}

// AfterMadvise is the code that follows a stub's madvise. A caller that has it understands DiscardInstead.
var AfterMadvise = func() []byte {
	a := new(assembler)
	a.callAndTranslate(translatedCall{unix.SYS_MADVISE, neverInterrupted}, 0)
	return a.code[jumpLength+syscallLength:]
}()

// touchFutex brings in the word that a private futex call is about to change, for which the kernel cannot wait for the
// pager. It can for a shared one, so this wakes the word's shared waiters, of which there are none. C libraries touch the
// word themselves, so only a site that may make any call needs it.
func (a *assembler) touchFutex() {
	const private, lastOperation, wake = 128, 13, 1
	const (
		changesFirst  = 1<<6 | 1<<7 | 1<<8 | 1<<13 // LOCK_PI, UNLOCK_PI, TRYLOCK_PI, LOCK_PI2
		changesSecond = 1<<5 | 1<<11 | 1<<12       // WAKE_OP, WAIT_REQUEUE_PI, CMP_REQUEUE_PI
	)
	a.emit(le.AppendUint32([]byte{0x3d}, unix.SYS_FUTEX)...) // cmp eax, SYS_FUTEX
	ends := []func(){a.skipFar(0x0f, farIfNotEqual)}
	a.emit(0x48, 0x8d, 0x4e, private)       // lea rcx, [rsi-private]
	a.emit(0x48, 0x0f, 0xba, 0xf1, 8)       // btr rcx, 8; FUTEX_CLOCK_REALTIME
	a.emit(0x48, 0x83, 0xf9, lastOperation) // cmp rcx, lastOperation
	ends = append(ends, a.skip(shortIfAbove))
	for _, operations := range []uint32{changesFirst, changesSecond} {
		var swapWords []byte
		if operations == changesSecond {
			swapWords = []byte{0x4c, 0x87, 0xc7} // xchg rdi, r8
		}
		a.emit(le.AppendUint32([]byte{0x41, 0xbb}, operations)...) // mov r11d, operations
		a.emit(0x41, 0x0f, 0xa3, 0xcb)                             // bt r11d, ecx
		other := a.skip(shortIfNotBelow)
		a.emit(swapWords...)
		a.emit(0x48, 0xc1, 0xe6, 32, 0x48, 0x83, 0xce, wake) // shl rsi, 32; or rsi, wake
		a.emit(syscallOpcode...)
		a.emit(0x48, 0xc1, 0xee, 32) // shr rsi, 32
		a.emit(swapWords...)
		a.loadNumber(unix.SYS_FUTEX)
		ends = append(ends, a.skip(shortJump))
		other()
	}
	for _, land := range ends {
		land()
	}
}

// translateStat emits this:
//
//	if the call succeeded:
//	    if dev == now:        dev = birth; if low32(ino) > highest: ino = low32(ino)
//	    else if dev == birth: dev = a number that no mount has
//
// A file that is newer than the stub was first seen in the upper layer, where its number is just the low half of
// the one that it has in the lower. The last line is for another file system that has been given the disk's old number.
func (a *assembler) translateStat(header uint64, where answer) {
	// An operand is a REX prefix's base bit, and a ModRM byte with its displacement.
	type operand struct {
		rex   byte
		modRM []byte
	}
	device, inode := operand{0, []byte{0x06}}, operand{0, []byte{0x46, 8}} // [rsi] and [rsi+8]
	now, birth := header+deviceNowAt, header+deviceBirthAt
	switch where {
	case statInRDX:
		device, inode = operand{0, []byte{0x02}}, operand{0, []byte{0x42, 8}}
	case statxInR8:
		device, inode = operand{1, []byte{0x80, 0x88, 0, 0, 0}}, operand{1, []byte{0x40, 0x20}}
		now, birth = now+statxVariant, birth+statxVariant
	}
	const wide, narrow, load, store = 0x48, 0x40, 0x8b, 0x89
	moveRCX := func(rex, opcode byte, o operand) {
		a.emit(rex|o.rex, opcode, o.modRM[0]|1<<3)
		a.emit(o.modRM[1:]...)
	}
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	failed := a.skip(shortIfNotEqual)
	moveRCX(wide, load, device)
	a.emitRelative(now, 0x48, 0x3b, 0x0d) // cmp rcx, [now]
	onDisk := a.skip(shortIfEqual)
	a.emitRelative(birth, 0x48, 0x3b, 0x0d) // cmp rcx, [birth]
	elsewhere := a.skip(shortIfNotEqual)
	a.emit(0xb9, 0x00, 0xff, 0x0f, 0x00) // mov ecx, 0xfff00
	moveRCX(wide, store, device)
	renamed := a.skip(shortJump)
	onDisk()
	a.emitRelative(birth, 0x48, 0x8b, 0x0d) // mov rcx, [birth]
	moveRCX(wide, store, device)
	setApart := func() {}
	if a.edition == Second {
		moveRCX(wide, load, inode)
		setApart = a.setApartIfTaken(header)
	}
	moveRCX(narrow, load, inode)
	a.emitRelative(header+highestInodeAt, 0x3b, 0x0d) // cmp ecx, [highest]
	older := a.skip(shortIfNotAbove)
	setApart()
	moveRCX(wide, store, inode)
	failed()
	elsewhere()
	renamed()
	older()
}

// setApartIfTaken is for a disk that has had to give a new file the number of an inherited one. Constant numbers would
// make the two look like links. It sets bit 32 of such a number in rcx, and jumps.
func (a *assembler) setApartIfTaken(header uint64) (land func()) {
	a.emitRelative(header+takenInodesAt, 0x44, 0x8b, 0x1d) // mov r11d, [taken]
	a.emit(0x4c, 0x39, 0xd9)                               // cmp rcx, r11
	free := a.skip(shortIfAbove)
	a.emit(0x48, 0x0f, 0xba, 0xe9, 32) // bts rcx, 32
	defer free()
	return a.skip(shortJump)
}

// translateEntries emits the same for each entry of a listing. Only an overlay's lower layer sets one of a number's top two bits.
func (a *assembler) translateEntries(header uint64) {
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	empty := a.skip(shortIfNotMore)
	a.emit(0x45, 0x31, 0xdb) // xor r11d, r11d
	loop := len(a.code)
	a.emit(0x42, 0xf6, 0x44, 0x1e, 0x07, 0xc0) // test byte [rsi+r11+7], 0xc0
	upper := a.skip(shortIfEqual)
	a.emit(0x42, 0x8b, 0x0c, 0x1e)                    // mov ecx, [rsi+r11]
	a.emitRelative(header+highestInodeAt, 0x3b, 0x0d) // cmp ecx, [highest]
	older := a.skip(shortIfNotAbove)
	a.emit(0x4a, 0x89, 0x0c, 0x1e) // mov [rsi+r11], rcx
	upper()
	older()
	a.emit(0x42, 0x0f, 0xb7, 0x4c, 0x1e, 0x10) // movzx ecx, word [rsi+r11+16]
	a.emit(0x49, 0x01, 0xcb)                   // add r11, rcx
	a.emit(0x49, 0x39, 0xc3)                   // cmp r11, rax
	a.emit(shortIfBelow, byte(loop-len(a.code)-2))
	empty()
}
