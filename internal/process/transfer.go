package process

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/forkyard/forkyard/internal/tracee"
	"golang.org/x/sys/unix"
)

// A stop cuts short a blocking write that has moved some of its bytes, and a program that expects no signals may
// not look at the count: Python's unbuffered output does not. So the thread finishes the transfer in a stub, which
// stays in the process as ordinary memory. Its frame, below the red zone, is {return address, bytes done, rsi, rdx}.
var transferStub = []byte{
	0x0f, 0x05, // syscall
	0x48, 0x85, 0xc0, // test rax, rax
	0x79, 0x02, // jns over the next
	0x31, 0xc0, // xor eax, eax: an error after some bytes is not reported
	0x48, 0x03, 0x44, 0x24, 0x08, // add rax, [rsp+8]
	0x48, 0x8b, 0x74, 0x24, 0x10, // mov rsi, [rsp+16]
	0x48, 0x8b, 0x54, 0x24, 0x18, // mov rdx, [rsp+24]
	0xc2, redZone + transferFrame - 8, 0, // ret, dropping the frame
}

const (
	redZone       = 128
	transferFrame = 32
	// stubAddr lies below anywhere that executables are linked, and above mmap_min_addr.
	stubAddr = 0xf0000
)

// cutShort reports whether a thread is returning from a transfer that, left alone, would have gone on.
func cutShort(t *thread) bool {
	c, done := callIn(&t.Regs), t.Regs.Rax
	const mostAtOnce = 0x7ffff000
	if int64(done) <= 0 || done >= min(c.args[2], mostAtOnce) || t.StopSignal != 0 || t.Regs.Cs != longMode {
		return false
	}
	// A thread that the kernel has just set to restart its call has the call's number in rax, and no count.
	var next [2]byte
	if done == t.Regs.Orig_rax && tracee.ReadMemory(t.TID, t.Regs.Rip, next[:]) == nil && bytes.HasPrefix(transferStub, next[:]) {
		return false
	}
	switch flags := c.args[3]; {
	case c.nr == unix.SYS_WRITE, c.nr == unix.SYS_READ:
	case c.nr == unix.SYS_SENDTO && flags&unix.MSG_DONTWAIT == 0:
	case c.nr == unix.SYS_RECVFROM && flags == unix.MSG_WAITALL:
	default:
		return false
	}
	number := int(int32(c.args[0]))
	info, err := tracee.ReadFields(t.TID, "fdinfo/"+strconv.Itoa(number))
	var stat unix.Stat_t
	if err != nil || info.Uint("flags", 8)&unix.O_NONBLOCK != 0 || unix.Stat(tracee.Path(t.TID, "fd/"+strconv.Itoa(number)), &stat) != nil {
		return false
	}
	switch format := stat.Mode & unix.S_IFMT; c.nr {
	case unix.SYS_READ:
		return format == unix.S_IFCHR && unix.Major(stat.Rdev) == 1 // /dev/zero and /dev/urandom
	case unix.SYS_RECVFROM:
		return isStream(t.TID, number)
	default:
		return format != unix.S_IFREG
	}
}

func isStream(tid, number int) bool {
	fd, err := borrowFD(tid, number)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	kind, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	return kind == unix.SOCK_STREAM
}

// resumeTransfers sends the threads whose transfers were cut short through the stub. One that has no room for it
// keeps its short count, as after any signal.
func resumeTransfers(threads []*thread) {
	for _, t := range threads {
		if !cutShort(t) {
			continue
		}
		r, frame := t.Regs, make([]byte, transferFrame)
		if r.Rip == stubAddr+2 && tracee.ReadMemory(t.TID, r.Rsp, frame) == nil { // cut short again
			le.PutUint64(frame[8:], le.Uint64(frame[8:])+r.Rax)
		} else if installStub(t.Thread) == nil {
			for i, word := range []uint64{r.Rip, r.Rax, r.Rsi, r.Rdx} {
				le.PutUint64(frame[8*i:], word)
			}
			r.Rsp -= redZone + transferFrame
		} else {
			continue
		}
		if tracee.WriteMemory(t.TID, r.Rsp, frame) == nil {
			r.Rip, r.Rsi, r.Rdx, r.Rax = stubAddr+2, r.Rsi+r.Rax, r.Rdx-r.Rax, restartNoHand
			t.Regs, t.sleep = r, sleep{call: callIn(&r), interrupted: true}
		}
	}
}

func installStub(t *tracee.Thread) error {
	code := make([]byte, len(transferStub))
	if tracee.ReadMemory(t.TID, stubAddr, code) == nil && bytes.Equal(code, transferStub) {
		return nil
	}
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE
	ip := t.Regs.Rip - 2
	if _, err := t.Syscall(ip, unix.SYS_MMAP, stubAddr, pageSize, unix.PROT_READ|unix.PROT_WRITE, flags, ^uint64(0), 0); err != nil {
		return err
	}
	err := tracee.WriteMemory(t.TID, stubAddr, transferStub)
	_, protectErr := t.Syscall(ip, unix.SYS_MPROTECT, stubAddr, pageSize, unix.PROT_READ|unix.PROT_EXEC)
	return errors.Join(err, protectErr)
}
