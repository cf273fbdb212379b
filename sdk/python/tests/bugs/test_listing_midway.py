"""A listing that a capture falls into."""

import pytest

from .rig import same_after_a_fork


@pytest.mark.parametrize("names", ["", "f"])
def test_a_listing_that_has_had_one_entry_gets_the_rest(yard, names):
    """OV-7."""
    program = f"""
os.mkdir("/d")
for name in {names!r}: open("/d/" + name, "w").close()
fd, entry = os.open("/d", 0), ctypes.create_string_buffer(24)
def read(): return entry.raw[19:].split(b"\\0")[0].decode() if libc.syscall(217, fd, entry, 24) > 0 else ""
first = read()
midway()
print(first, *iter(read, ""))
"""
    same_after_a_fork(yard, program, f". .. {names}".strip(), memory_mb=256)
