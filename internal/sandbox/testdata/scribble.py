"""Changes a file at random beside a model of it, and prints the model's sum as md5sum would."""

import hashlib
import mmap
import os
import random
import sys

fd = os.open(sys.argv[1], os.O_RDWR)
random.seed(sys.argv[2])
model = bytearray(os.pread(fd, os.fstat(fd).st_size, 0))
for _ in range(200):
    at = random.randrange(len(model))
    data = random.randbytes(min(random.randrange(1, 30000), len(model) - at))
    part = slice(at, at + len(data))
    match random.randrange(5):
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
print(hashlib.md5(model).hexdigest(), " -")
