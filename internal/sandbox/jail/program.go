package jail

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Init's address space and descriptors, shared with init_amd64.s.
const (
	textAddr   = 0x380000
	dataAddr   = textAddr + 0x1000
	dataSize   = 1 << 20
	tableAddr  = dataAddr + 512
	tableSize  = dataAddr + dataSize - tableAddr
	recordSize = 64
	endMark    = 0x0b0f0b0f0b0f0b0f

	// Descriptors 0 to 2 are kept free, so that a command's land in place.
	controlFD = 3
	signalFD  = 4

	// initSignals are those that init blocks, and reads from signalFD.
	initSignals = 1<<(int(unix.SIGCHLD)-1) | 1<<(int(unix.SIGTERM)-1)
)

// Init's messages are a kind, two words, and the struct rusage of the last child that it has reaped.
const (
	messageSize = 24 + 144

	msgDone        = 1 // the pid that the table forked
	msgFailed      = 2 // the address of a record, and its errno
	msgChildFailed = 3 // the same from a fork, which then exits
	msgExited      = 4 // a pid and its wait status
	msgFiles       = 5 // carries descriptors
)

var le = binary.LittleEndian

func initCodeStart() *byte

// initProgram returns a sealed memfd that holds init's executable.
func initProgram() (int, error) {
	var code []byte
	for mark := le.AppendUint64(nil, endMark); !bytes.HasSuffix(code, mark); {
		// Safe: this reads our own text, up to the mark that ends the function.
		code = unsafe.Slice(initCodeStart(), len(code)+1)
	}
	const headers = 64 + 3*56
	size := uint64(headers + len(code))
	file, err := binary.Append(nil, le, struct {
		elf.Header64
		Segments [3]elf.Prog64
	}{
		elf.Header64{
			Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), 1},
			Type:  uint16(elf.ET_EXEC), Machine: uint16(elf.EM_X86_64), Version: 1,
			Entry: textAddr + headers, Phoff: 64, Ehsize: 64, Phentsize: 56, Phnum: 3,
		},
		[3]elf.Prog64{
			{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Vaddr: textAddr, Filesz: size, Memsz: size, Align: 4096},
			{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W), Vaddr: dataAddr, Memsz: dataSize, Align: 4096},
			{Type: uint32(elf.PT_GNU_STACK), Flags: uint32(elf.PF_R | elf.PF_W)},
		},
	})
	if err != nil {
		return -1, err
	}
	fd, err := unix.MemfdCreate("init", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING|unix.MFD_EXEC)
	if err != nil {
		return -1, fmt.Errorf("make init's executable: %w", err)
	}
	if _, err = unix.Write(fd, append(file, code...)); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		closeAll(fd)
		return -1, fmt.Errorf("write init's executable: %w", err)
	}
	return fd, nil
}
