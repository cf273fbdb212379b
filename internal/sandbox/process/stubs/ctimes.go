package stubs

// A Ctime has a stat show the ctime that a file had before its copy-up, for as long as it has the one that the copy gave it.
type Ctime struct {
	Inode       uint32
	Copy, Shown int64
}

// MaxCtimes is how many a header has room for. An entry is an inode number and two timespecs, and a number of zero ends the list.
const (
	MaxCtimes = 32
	ctimeSize = 40
)

func ctimesAt() uint64 { return uint64(descendantsAt + MaxDescendants*descendantSize + 8) }

func encodeCtimes(all []Ctime) (b []byte) {
	for _, c := range all {
		for _, word := range []int64{int64(c.Inode), c.Copy / 1e9, c.Copy % 1e9, c.Shown / 1e9, c.Shown % 1e9} {
			b = le.AppendUint64(b, uint64(word))
		}
	}
	return append(b, make([]byte, MaxCtimes*ctimeSize+8-len(b))...)
}

// hideCopy follows the translation of a stat.
func (a *assembler) hideCopy(where answer) {
	inode, changed := byte(8), byte(104)
	load := map[answer][]byte{statInRSI: {0x48, 0x89, 0xf7}, statInRDX: {0x48, 0x89, 0xd7}, statxInR8: {0x4c, 0x89, 0xc7}}[where]
	if where == statxInR8 {
		inode, changed = 0x20, 0x60
	}
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	failed := a.skip(shortIfNotEqual)
	a.emit(0x57)    // push rdi
	a.emit(load...) // mov rdi, the answer
	a.pointR11(ctimesAt() - ctimeSize)
	loop := a.here()
	a.emit(0x49, 0x83, 0xc3, ctimeSize)  // add r11, ctimeSize
	a.emit(0x49, 0x8b, 0x0b, 0x85, 0xc9) // mov rcx, [r11]; test ecx, ecx
	last := a.skip(shortIfEqual)
	for _, pair := range [][2]byte{{0, inode}, {8, changed}, {16, changed + 8}} {
		a.emit(0x49, 0x8b, 0x4b, pair[0], 0x48, 0x3b, 0x4f, pair[1]) // mov rcx, [r11+...]; cmp rcx, [rdi+...]
		a.emit(shortIfNotEqual, byte(loop-a.here()-2))
	}
	a.emit(0x49, 0x8b, 0x4b, 24, 0x48, 0x89, 0x4f, changed, 0x49, 0x8b, 0x4b, 32, 0x48, 0x89, 0x4f, changed+8)
	last()
	a.emit(0x5f) // pop rdi
	failed()
}
