"""A host does not wait for a busy disk to read its own code."""

import ctypes
import mmap
import os
import re
import shutil
from pathlib import Path

import pytest

from . import rig


@pytest.mark.known
def test_a_hosts_code_cannot_be_evicted(cluster, monkeypatch):
    """CI-31. It runs a copy of the binary, which no other cluster keeps in memory."""
    monkeypatch.setattr(rig, "BINARY", Path(shutil.copy(rig.BINARY, cluster.top)))
    cluster.start()
    maps = Path(f"/proc/{cluster.part('host0', 'daemon')}/maps").read_text()
    areas = re.findall(rf"(?m)^(\w+)-(\w+) \S+ (\w+) .* {re.escape(str(rig.BINARY))}$", maps)
    size = max(int(offset, 16) + int(end, 16) - int(start, 16) for start, end, offset in areas)
    cached = ctypes.create_string_buffer(size // mmap.PAGESIZE)
    with open(rig.BINARY) as file, mmap.mmap(file.fileno(), size, mmap.MAP_PRIVATE) as view:
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert rig.libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(view)), size, cached) == 0
    assert sum(not page & 1 for page in cached.raw) == 0
