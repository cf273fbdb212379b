package process

import "testing"

// Only a kernel with proc_mem.force_override=ptrace can fail this, so test/stock runs it too.
func TestWrittenPagesThatCannotBeReadAreKept(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start(`python3 -SIuc '
import ctypes, mmap
area, libc = mmap.mmap(-1, 4 << 20, mmap.MAP_PRIVATE), ctypes.CDLL(None)
start = ctypes.byref(ctypes.c_char.from_buffer(area))
area.write(b"\1" * len(area))
while input():
    libc.mprotect(start, len(area), 3)
    area[1 << 20] += 1
    count = area[1 << 20]
    libc.mprotect(start, len(area), 0)
    print(count)'`)
	b.ask("2")
	b = b.move(Forking)
	b.ask("3")
	b = b.move(Forking)
	b.ask("4")
	if b.offload(); b.ask("5") != "5" {
		t.Error("a write was lost")
	}
}
