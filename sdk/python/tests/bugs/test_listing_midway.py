"""A listing that a capture falls into."""

import pytest

from .rig import begin, expect, finish

PROGRAM = """
entry = ctypes.create_string_buffer(32)
def read(fd): return entry.raw[19:].split(b"\\0")[0].decode() if libc.syscall(217, fd, entry, 32) > 0 else ""
listings = []
for name in os.listdir("/d"):
    names = [".", "..", *os.listdir("/d/" + name)]
    for count in range(len(names) + 1):
        fd = os.open("/d/" + name, 0)
        listings.append((fd, names, [read(fd) for _ in range(count)]))
midway()
for fd, names, got in listings:
    got += iter(lambda: read(fd), "")
    if sorted(got) != sorted(names): print(got)
"""


@pytest.mark.parametrize(
    ("inherited", "name"),
    [
        (False, "f"),
        (True, "f"),
        pytest.param(False, "f1979353", marks=[pytest.mark.known, pytest.mark.bug("OV-7", "after a fork")]),
    ],
)
def test_a_listing_gives_each_entry_once_wherever_a_fork_falls(yard, inherited, name):
    """OV-7."""
    box = yard.create("base", memory_mb=256)
    box.exec("mkdir -p /d/{empty,one,many,mixed}; touch /d/{many,mixed}/{a..k} /d/one/" + name)
    if inherited:
        box.pause()
    box.exec("touch /d/mixed/{l..p}")
    command = begin(box, PROGRAM)
    with box, box.snapshot().fork()[0] as child:
        expect("after a fork", finish(child, command), "")
