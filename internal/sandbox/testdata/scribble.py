"""Changes a file at random beside a model of it, and prints the model's sum as md5sum would."""

import ctypes
import hashlib
import mmap
import os
import random
import sys

PAGE = 4096
PUNCH_HOLE, ZERO_RANGE, COLLAPSE_RANGE, INSERT_RANGE = 0x03, 0x11, 0x08, 0x20


def fallocate(mode: int, offset: int, length: int) -> None:
    assert ctypes.CDLL(None).fallocate(fd, mode, ctypes.c_long(offset), ctypes.c_long(length)) == 0


fd = os.open(sys.argv[1], os.O_RDWR)
random.seed(sys.argv[2])
model = bytearray(os.pread(fd, os.fstat(fd).st_size, 0))
for _ in range(200):
    at = random.randrange(len(model))
    data = random.randbytes(min(random.randrange(1, 30000), len(model) - at))
    part = slice(at, at + len(data))
    match random.randrange(8):
        case 0:
            os.pwrite(fd, data, at)
            model[part] = data
        case 1:
            with mmap.mmap(fd, 0) as view:
                view[part] = model[part] = data
        case 2:
            size = len(model) + random.randrange(-99999, 99999)
            os.ftruncate(fd, size)
            model[size:] = bytes(max(size - len(model), 0))
        case 3:
            assert os.pread(fd, len(data), at) == model[part]
        case 4:  # this starts a write-back, and drops what is clean
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        case 5:
            fallocate(PUNCH_HOLE if at % 2 else ZERO_RANGE, at, len(data))
            model[part] = bytes(len(data))
        case 6 if at + 2 * PAGE < len(model) and random.randrange(8) == 0:  # these move every later block
            at -= at % PAGE
            fallocate(COLLAPSE_RANGE, at, PAGE)
            del model[at : at + PAGE]
            if random.randrange(4):
                fallocate(INSERT_RANGE, at, PAGE)
                model[at:at] = bytes(PAGE)
        case 7:  # another file takes the blocks that this one has freed
            with open(sys.argv[1] + ".other", "w+b") as other:
                other.write(data)
                other.flush()
                os.posix_fadvise(other.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                assert os.pread(other.fileno(), len(data), 0) == data
print(hashlib.md5(model).hexdigest(), " -")
