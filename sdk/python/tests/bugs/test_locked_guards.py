"""A library of secrets locks a page, and then hides it."""

from .rig import same_after_a_fork


def test_a_locked_page_that_cannot_be_read_takes_wipe_on_fork(yard):
    program = """
area = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE); area.write(data := os.urandom(len(area)))
midway()
page = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(area)))
assert libc.mlock(page, 4096) == libc.mprotect(page, 4096, 0) == 0
area.madvise(18)  # MADV_WIPEONFORK
libc.mprotect(page, 4096, 3)
print(area[:] == data, *next(line for line in open("/proc/self/status") if "VmLck" in line).split()[1:])"""
    same_after_a_fork(yard, program, "True 4 kB")
