"""Counts the pre-content events that each operation raises, directly and through an overlay. Run under `unshare -m`."""

import ctypes
import os
import struct
import subprocess
import tempfile
import threading

FAN_CLASS_PRE_CONTENT, FAN_PRE_ACCESS, FAN_ALLOW = 8, 0x100000, 1
OPERATIONS = {
    "read": "os.pread(f,10,1<<20)",
    "write": "os.pwrite(f,b'x',2<<20)",
    "mmap": "c.mmap(0,4096,1,1,f,0)",
    "truncate": "os.ftruncate(f,7<<20);os.ftruncate(f,8<<20)",
    "punch": "c.fallocate(f,3,ctypes.c_long(4<<20),ctypes.c_long(100))",
    "seek": "os.lseek(f,0,os.SEEK_DATA)",
    "sendfile": "os.sendfile(os.open('/dev/null',1),f,0,100)",
}

libc = ctypes.CDLL(None, use_errno=True)
libc.fanotify_mark.argtypes = [ctypes.c_int, ctypes.c_uint, ctypes.c_uint64, ctypes.c_int, ctypes.c_char_p]
os.chdir(tempfile.mkdtemp())
SET_UP = """mkdir lower upper work merged
mount -t overlay o -o lowerdir=lower,upperdir=upper,workdir=work merged
cp /bin/true merged/f; truncate -s 8M merged/f"""
subprocess.run(SET_UP, shell=True, check=True)
group = libc.fanotify_init(FAN_CLASS_PRE_CONTENT, os.O_RDONLY)
for where in ("merged", "upper"):
    print("mark", where, libc.fanotify_mark(group, 1, FAN_PRE_ACCESS, -100, f"{where}/f".encode()))
events = []


def allow():
    while True:
        data = os.read(group, 4096)
        while data:
            length, _, _, _, _, fd, _ = struct.unpack("IBBHQii", data[:24])
            events.append(fd)
            os.write(group, struct.pack("iI", fd, FAN_ALLOW))
            os.close(fd)
            data = data[length:]


threading.Thread(target=allow, daemon=True).start()
for where in ("upper", "merged"):
    for name, code in OPERATIONS.items():
        events.clear()
        script = f"import os,ctypes;c=ctypes.CDLL(None);f=os.open('{where}/f',2);{code}"
        subprocess.run(["python3", "-c", script], check=True)
        print(where, name, len(events))
