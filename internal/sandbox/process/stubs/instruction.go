package stubs

import (
	"bytes"

	"golang.org/x/arch/x86/x86asm"
)

// A flow says where execution goes after an instruction.
type flow uint8

const (
	goesOn flow = iota
	callsOut
	branches // to its target, or on
	jumps
	jumpsIndirectly
	stops
)

// A register is a general register's number, whatever part of it is named.
type register uint8

const (
	rax register = 0
	// The masks are of the registers that a function call may change, and that some instruction changes without naming.
	callerSaved = 0b0000_1111_1100_0111
	implied     = 0b0000_1000_1111_1111
)

// An instruction is what the search needs to know about one. It is kept small, as a function may have very many.
type instruction struct {
	at     int32 // in the decoded code
	target int32 // of a direct branch or jump
	length uint8
	flow   flow
	op     x86asm.Op // zero if it could not be decoded
	// relativeAt is where in the instruction a 32-bit address relative to its end lies, or zero.
	relativeAt uint8
	// movable says that it does the same anywhere, once relativeAt has been adjusted.
	movable bool
	// unusual says that compilers hardly ever emit it, so that it is more likely to be data.
	unusual bool
	// relocated says that a loader changes it.
	relocated bool
	// belowRedZone says that it makes an argument point there, which only assembly does.
	belowRedZone bool

	changes uint16 // a mask of registers
	// An instruction that just loads a register has either a source register or a constant.
	loads    load
	source   register
	constant uint32
}

type load uint8

const (
	loadsNothing load = iota
	loadsConstant
	loadsRegister
)

func (in *instruction) end() int32 { return in.at + int32(in.length) }

func (in *instruction) isPadding() bool {
	return in.op == x86asm.NOP || in.op == x86asm.INT && in.length == 1
}

func opSet(ops ...x86asm.Op) map[x86asm.Op]bool {
	set := map[x86asm.Op]bool{}
	for _, op := range ops {
		set[op] = true
	}
	return set
}

var (
	conditionalJumps = opSet(x86asm.JA, x86asm.JAE, x86asm.JB, x86asm.JBE, x86asm.JE, x86asm.JG, x86asm.JGE, x86asm.JL,
		x86asm.JLE, x86asm.JNE, x86asm.JNO, x86asm.JNP, x86asm.JNS, x86asm.JO, x86asm.JP, x86asm.JS)
	// These change no general register but the stack pointer.
	changeNothing = opSet(x86asm.CMP, x86asm.TEST, x86asm.BT, x86asm.PUSH, x86asm.NOP, x86asm.PAUSE)
	// These change no general register but their first operand and the stack pointer.
	changeFirst = opSet(x86asm.MOV, x86asm.MOVZX, x86asm.MOVSX, x86asm.MOVSXD, x86asm.LEA, x86asm.POP,
		x86asm.ADD, x86asm.ADC, x86asm.SUB, x86asm.SBB, x86asm.AND, x86asm.OR, x86asm.XOR, x86asm.NOT, x86asm.NEG,
		x86asm.INC, x86asm.DEC, x86asm.SHL, x86asm.SHR, x86asm.SAR, x86asm.ROL, x86asm.ROR, x86asm.BTS, x86asm.BTR, x86asm.BSWAP,
		x86asm.SETA, x86asm.SETAE, x86asm.SETB, x86asm.SETBE, x86asm.SETE, x86asm.SETNE,
		x86asm.SETG, x86asm.SETGE, x86asm.SETL, x86asm.SETLE, x86asm.SETS, x86asm.SETNS,
		x86asm.CMOVA, x86asm.CMOVAE, x86asm.CMOVB, x86asm.CMOVBE, x86asm.CMOVE, x86asm.CMOVNE,
		x86asm.CMOVG, x86asm.CMOVGE, x86asm.CMOVL, x86asm.CMOVLE, x86asm.CMOVS, x86asm.CMOVNS,
		x86asm.MOVAPS, x86asm.MOVUPS, x86asm.MOVDQA, x86asm.MOVDQU, x86asm.MOVD, x86asm.MOVQ, x86asm.MOVHPS,
		x86asm.PXOR, x86asm.XORPS, x86asm.PUNPCKLQDQ, x86asm.PUNPCKLDQ)
	// These are movable too, though they change more.
	alsoMovable = opSet(x86asm.CDQE, x86asm.CDQ, x86asm.CQO, x86asm.XCHG, x86asm.LEAVE, x86asm.IMUL)
	unusualOps  = opSet(x86asm.IN, x86asm.OUT, x86asm.INSB, x86asm.INSD, x86asm.OUTSB, x86asm.OUTSD, x86asm.CLI, x86asm.STI,
		x86asm.LRET, x86asm.LCALL, x86asm.LJMP, x86asm.IRETD, x86asm.ENTER, x86asm.ICEBP, x86asm.XLATB, x86asm.FWAIT,
		x86asm.LAHF, x86asm.SAHF, x86asm.CMC, x86asm.STC, x86asm.CLC, x86asm.STD, x86asm.RCL, x86asm.RCR,
		x86asm.LOOP, x86asm.LOOPE, x86asm.LOOPNE, x86asm.LODSB, x86asm.LODSD, x86asm.SCASD, x86asm.CMPSD)
)

func registerOf(arg x86asm.Arg) (r register, whole, ok bool) {
	named, isRegister := arg.(x86asm.Reg)
	switch {
	case !isRegister:
		return 0, false, false
	case x86asm.AL <= named && named <= x86asm.BL:
		return register(named - x86asm.AL), false, true
	case x86asm.AH <= named && named <= x86asm.R15B: // the four high bytes, and then from spl on
		return register(named - x86asm.AH), false, true
	case x86asm.AX <= named && named <= x86asm.R15W:
		return register(named - x86asm.AX), false, true
	case x86asm.EAX <= named && named <= x86asm.R15L:
		return register(named - x86asm.EAX), true, true
	case x86asm.RAX <= named && named <= x86asm.R15:
		return register(named - x86asm.RAX), true, true
	}
	return 0, false, false
}

// decodeAt decodes the instruction at code[at]. One that cannot be decoded is a single byte with no op.
func decodeAt(code []byte, at int) instruction {
	text := code[at:]
	in := instruction{at: int32(at), length: 1, changes: 0xffff, unusual: true}
	if length, harmless := lengthOfNewer(text); length > 0 && length <= len(text) {
		in.length, in.unusual, in.op = uint8(length), false, x86asm.VZEROUPPER // it stands for them all
		if harmless {
			in.changes = 0
		}
		return in
	}
	decoded, err := x86asm.Decode(text, 64)
	if err != nil || decoded.Op == 0 {
		return in
	}
	in.length, in.op = uint8(decoded.Len), decoded.Op
	// Small numbers, which most tables hold, decode as arithmetic on a byte of memory.
	const firstOfOtherOpcodes = 0x38
	in.unusual = unusualOps[in.op] || text[0] < firstOfOtherOpcodes && text[0]&5 == 0 && decoded.MemBytes == 1
	in.noteFlow(&decoded)
	in.noteChanges(&decoded)
	const redZone, arguments = 128, 1<<rdi | 1<<rsi | 1<<rdx | 1<<8
	if m, ok := decoded.Args[1].(x86asm.Mem); ok && in.op == x86asm.LEA && in.changes&arguments != 0 {
		in.belowRedZone = m.Base == x86asm.RSP && m.Index == 0 && int32(m.Disp) < -redZone
	}
	if in.flow == goesOn {
		in.movable = changeNothing[in.op] || changeFirst[in.op] || alsoMovable[in.op]
		if decoded.PCRel == 4 {
			in.relativeAt = uint8(decoded.PCRelOff)
		}
	}
	return in
}

func (in *instruction) noteFlow(decoded *x86asm.Inst) {
	distance, direct := decoded.Args[0].(x86asm.Rel)
	in.target = in.end() + int32(distance)
	switch {
	case in.op == x86asm.CALL:
		in.flow = callsOut
	case in.op == x86asm.JMP && direct:
		in.flow = jumps
	case in.op == x86asm.JMP:
		in.flow = jumpsIndirectly
	case direct:
		in.flow = branches
	case in.op == x86asm.RET, in.op == x86asm.UD2, in.op == x86asm.HLT, in.op == x86asm.INT && in.length == 1:
		in.flow = stops
	}
}

func (in *instruction) noteChanges(decoded *x86asm.Inst) {
	const rcxAndR11 = 1<<1 | 1<<11
	first, whole, named := registerOf(decoded.Args[0])
	in.changes = 0
	switch {
	case changeNothing[in.op], conditionalJumps[in.op], in.op == x86asm.JMP:
	case in.op == x86asm.CALL:
		in.changes = callerSaved
	case in.op == x86asm.SYSCALL:
		in.changes = 1<<rax | rcxAndR11
	case changeFirst[in.op]:
		if named {
			in.changes = 1 << first
		}
	default:
		if in.op != x86asm.XCHG && in.op != x86asm.XADD {
			in.changes = implied
		}
		if in.op == x86asm.CMPXCHG {
			in.changes = 1 << rax
		}
		for _, arg := range decoded.Args {
			if r, _, ok := registerOf(arg); ok {
				in.changes |= 1 << r
			}
		}
	}
	if !named || !whole {
		return
	}
	source, _, fromRegister := registerOf(decoded.Args[1])
	constant, fromConstant := decoded.Args[1].(x86asm.Imm)
	switch {
	case in.op == x86asm.MOV && fromConstant:
		in.loads, in.constant = loadsConstant, uint32(constant)
	case (in.op == x86asm.MOV || in.op == x86asm.MOVSXD) && fromRegister:
		in.loads, in.source = loadsRegister, source
	case in.op == x86asm.XOR && fromRegister && source == first:
		in.loads = loadsConstant
	}
}

// lengthOfNewer measures the instructions of which x86asm knows none, or only some: those of control-flow protection,
// ADX and SHA, and all with a VEX or EVEX prefix. It returns zero for any other. One that is harmless changes no
// general register.
func lengthOfNewer(text []byte) (length int, harmless bool) {
	var padded [16]byte
	copy(padded[:], text)
	var prefix, opcodeMap int
	switch text = padded[:]; {
	case bytes.HasPrefix(text, []byte{0xf3, 0x0f, 0x1e, 0xfa}): // endbr64
		return 4, true
	case text[0] == 0xf3 && text[1]&0xf0 == 0x40 && text[2] == 0x0f && (text[3] == 0x1e || text[3] == 0xae): // rdssp, incssp
		return 4 + lengthOfOperand(text[4:]), false
	case text[0] == 0xc5:
		prefix, opcodeMap = 2, 1
	case text[0] == 0xc4:
		prefix, opcodeMap = 3, int(text[1]&0x1f)
	case text[0] == 0x62 && text[2]&4 != 0:
		prefix, opcodeMap = 4, int(text[1]&0x0f)
	default:
		if text[0] == 0x66 || text[0] == 0xf3 {
			prefix++
		}
		if text[prefix]&0xf0 == 0x40 {
			prefix++
		}
		if text[prefix] != 0x0f || text[prefix+1] != 0x38 && text[prefix+1] != 0x3a || text[prefix+2] < 0xc8 {
			return 0, false
		}
		opcodeMap = 2 + int(text[prefix+1]-0x38)/2
		prefix += 2
	}
	opcode := text[prefix]
	length = prefix + 1 + lengthOfOperand(text[prefix+1:])
	switch {
	case opcodeMap == 1 && opcode == 0x77: // vzeroupper
		return prefix + 1, true
	case opcodeMap == 3, opcodeMap == 1 && (opcode&0xfc == 0x70 || opcode == 0xc2 || opcode >= 0xc4 && opcode <= 0xc6):
		return length + 1, false // with an immediate byte
	case opcodeMap == 1, opcodeMap == 2, prefix == 4 && (opcodeMap == 5 || opcodeMap == 6):
		return length, false
	}
	return 0, false
}

// lengthOfOperand measures a ModRM byte and what it calls for.
func lengthOfOperand(text []byte) int {
	mode, base, length := text[0]>>6, text[0]&7, 1
	if mode != 3 && base == 4 {
		base = text[1] & 7
		length++
	}
	switch {
	case mode == 1:
		length++
	case mode == 2, mode == 0 && base == 5:
		length += 4
	}
	return length
}
