package stubs

import "golang.org/x/sys/unix"

// Detour returns code to put in place of what follows a system call. It maps memory for the pages of templates, and
// then makes that call again with the same arguments. It uses no stack, and changes no flag.
func Detour(number uint32, args [6]uint64, pages []Write) []byte {
	a := &assembler{address: syscallLength}
	load := func(args ...uint64) {
		for i, value := range args {
			opcode := [][]byte{{0x48, 0xbf}, {0x48, 0xbe}, {0x48, 0xba}, {0x49, 0xba}, {0x49, 0xb8}, {0x49, 0xb9}}[i]
			a.emit(le.AppendUint64(opcode, value)...) // mov rdi, rsi, rdx, r10, r8 or r9, value
		}
	}
	load(0, 0, unix.PROT_READ|unix.PROT_EXEC, MapFlags, ^uint64(0), 0)
	for _, page := range pages {
		load(page.Address, wholePages(page.Data))
		a.loadNumber(unix.SYS_MMAP)
		a.emit(syscallOpcode...)
	}
	load(args[:]...)
	a.loadNumber(number)
	a.emitRelative(0, jumpOpcode)
	return a.code
}

// MapFlags are those with which pages are mapped.
const MapFlags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE
