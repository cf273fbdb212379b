package process

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A tie is what of this machine a thread needs for the moment, beyond the processor's features.
type tie struct {
	vdso   bool // it is in the middle of the vDSO, where no proxy could take over, or will return there
	vendor bool // it is in a signal handler, whose frame holds vector registers as this vendor lays them out
}

// tieOf also sets t.frames, and returns the registers that the thread has, or had, in the vDSO, unless it will start
// its reading afresh.
func tieOf(t *thread) (found tie, inVDSO string) {
	t.frames = nil
	if t.sleep.interrupted && t.handling() == 0 { // the vDSO makes no calls that block
		return found, ""
	}
	maps, err := tracee.Open(t.TID, "maps", unix.O_RDONLY)
	if err != nil {
		return found, ""
	}
	defer unix.Close(maps)
	if !t.sleep.interrupted && mappingName(maps, t.Regs.Rip) == vdsoName {
		if found.vdso = true; !followsCounter(t.TID, t.Regs.Rip) {
			inVDSO = fmt.Sprint(t.Regs)
		}
	}
	t.frames = t.handlerFrames(maps)
	for _, frame := range t.frames {
		ip := le.Uint64(frame.registers[len(frame.registers)-8:])
		if found.vendor = true; mappingName(maps, ip) != vdsoName {
			continue
		}
		if found.vdso = true; !followsCounter(t.TID, ip) {
			inVDSO = string(frame.registers)
		}
	}
	return found, inVDSO
}

// stepOutOfVDSO is for a thread that job control has stopped. It runs none of the program's own code, so it is as if
// that stop had come a moment later.
func stepOutOfVDSO(t *thread) {
	maps, err := tracee.Open(t.TID, "maps", unix.O_RDONLY)
	if err != nil {
		return
	}
	defer unix.Close(maps)
	if mappingName(maps, t.Regs.Rip) != vdsoName {
		return
	}
	pending := t.status.Uint("SigPnd", 16) | t.status.Uint("ShdPnd", 16)
	if vdso, err := queryMapping(maps, t.Regs.Rip); err == nil && (pending|t.status.Uint("SigIgn", 16))&tracee.StepSignals == 0 {
		t.StepOutOf(vdso.Range)
	}
}

// A signalFrame is where the registers lie that a running signal handler will return to.
type signalFrame struct {
	address   uint64
	registers []byte // they end with the instruction pointer
}

// handling returns the signals whose handlers may be running: a handler's signal is blocked while it runs.
func (t *thread) handling() uint64 { return t.Mask & t.status.Uint("SigCgt", 16) }

// handlerFrames takes the process's open /proc/pid/maps.
func (t *thread) handlerFrames(maps int) []signalFrame {
	const deepestHandler = 32 << 10
	if t.handling() == 0 {
		return nil
	}
	sp := t.Regs.Rsp &^ 7
	area, err := queryMapping(maps, sp)
	if err != nil || area.Start > sp {
		return nil
	}
	stack := make([]byte, min(area.End-sp, deepestHandler))
	_ = tracee.ReadMemory(t.TID, sp, stack) // what cannot be read holds no frame
	return interruptedAt(stack, sp, t.handling())
}

// followsCounter reports whether ip is just after rdtscp or rdtsc, where most interruptions of the vDSO fall. It has yet to
// check there that the kernel's timekeeping has not moved on, and so starts again after a restore.
func followsCounter(tid int, ip uint64) bool {
	var text [3]byte
	return tracee.ReadMemory(tid, ip-3, text[:]) == nil && (text == [3]byte{0x0f, 0x01, 0xf9} || text[1] == 0x0f && text[2] == 0x31)
}

// A clockReading is a thread's registers in the middle of the vDSO, and how many captures in a row have found them so.
type clockReading struct {
	registers string
	found     int
}

// refuseClockReaders has a capture try again while a thread is in the middle of the vDSO, or in a handler that will return
// there. It may hold this host's time and be about to add the sandbox's offset, which a restore changes. One that is
// still there though job control has stopped it, or that stays at the same point, is not going to leave, and is captured as it is.
func (f *Frozen) refuseClockReaders() (err error) {
	const mostTries = 25
	readings := map[int]clockReading{}
	for tid, t := range f.threads {
		if t.inVDSO == "" || t.StopSignal != 0 {
			continue
		}
		reading := f.sandbox.readings[tid]
		if reading.registers != t.inVDSO {
			reading = clockReading{registers: t.inVDSO}
		}
		reading.found++
		if readings[tid] = reading; reading.found <= mostTries {
			err = transient(t.status, "it is in the middle of reading a clock")
		}
	}
	f.sandbox.readings = readings
	return err
}

// interruptedAt returns the signal frames in a stack.
// It may take the remains of a frame for one, but only while a signal of handling is blocked that was not then.
func interruptedAt(stack []byte, addr, handling uint64) (frames []signalFrame) {
	// Offsets in struct ucontext, and the flags that the kernel gives a 64-bit one.
	const link, registers, ip, segment, vectors, mask, size, flags = 8, 40, 168, 184, 224, 296, 304, 7
	for ; len(stack) >= size; stack, addr = stack[8:], addr+8 {
		if le.Uint64(stack) == flags && le.Uint64(stack[link:]) == 0 && le.Uint16(stack[segment:]) == longMode &&
			le.Uint64(stack[vectors:])-addr < 1024 && handling&^le.Uint64(stack[mask:]) != 0 {
			frames = append(frames, signalFrame{addr + registers, stack[registers : ip+8]})
		}
	}
	return frames
}
