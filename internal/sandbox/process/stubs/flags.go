package stubs

import (
	"strings"

	"golang.org/x/arch/x86/x86asm"
)

// Linux keeps the flags across a system call, and compilers that are told so compare before one and branch after it.

// callKeepingFlags emits a call of a routine, and inverts the ecx that it leaves.
// It has no popf, which would leave the trap flag set after a debugger's steps.
func (a *assembler) callKeepingFlags(address uint64) {
	a.emit(0x9c) // pushf
	a.emitRelative(address, callOpcode)
	a.emit(0xf7, 0xd1)                   // not ecx
	a.emit(0x49, 0x93, 0x58, 0x86, 0xe0) // xchg rax, r11; pop rax; xchg al, ah
	a.emit(0x24, 0x08, 0x04, 0x78)       // and al, 8; add al, 0x78, which overflows if that flag was set
	a.emit(0x9e, 0x49, 0x93)             // sahf; xchg rax, r11
}

var (
	setFlags = opSet(x86asm.CMP, x86asm.TEST, x86asm.ADD, x86asm.SUB, x86asm.AND, x86asm.OR, x86asm.XOR, x86asm.NEG,
		x86asm.CMPXCHG, x86asm.XADD, x86asm.IMUL, x86asm.SHL, x86asm.SHR, x86asm.SAR, x86asm.INC, x86asm.DEC, x86asm.BT)
	alsoReadFlags = opSet(x86asm.ADC, x86asm.SBB, x86asm.RCL, x86asm.RCR, x86asm.CMC, x86asm.LAHF, x86asm.PUSHFQ)
)

// ReadsFlags reports whether the code at an address evidently reads the flags before it sets them. Stubs whose bytes
// a level has fixed cannot keep them, and so must not return there.
func ReadsFlags(read func(address uint64, p []byte) error, address uint64) bool {
	const mostInstructions, longest = 64, 15
	code := make([]byte, longest)
	for range mostInstructions {
		if read(address, code) != nil {
			return false
		}
		in := decodeAt(code, 0)
		switch name := in.op.String(); {
		case conditionalJumps[in.op], alsoReadFlags[in.op], strings.HasPrefix(name, "SET"), strings.HasPrefix(name, "CMOV"):
			return true
		case in.flow == jumps:
			address += uint64(int64(in.target))
		case in.flow != goesOn, setFlags[in.op]:
			return false
		default:
			address += uint64(in.length)
		}
	}
	return false
}
