"""What the cases share."""

import ctypes
import os
import select
import traceback

libc = ctypes.CDLL(None, use_errno=True)
libc.shmat.restype = libc.mmap.restype = ctypes.c_void_p


def same(got, want):
    assert got == want, f"got {str(got)[:200]}, want {str(want)[:200]}"


def fails(errno, call, *args):
    try:
        result = call(*args)
    except OSError as error:
        same(error.errno, errno)
    else:
        raise AssertionError(f"got {result!r}, want errno {errno}")


def events(fd):
    poll = select.poll()
    poll.register(fd, select.POLLIN | select.POLLOUT | select.POLLRDHUP)
    return sum(mask for _, mask in poll.poll(0))


def write(path, data):
    with open(path, "wb") as file:
        file.write(data)


def child(case):
    """Runs a case's first half in a child, and returns a function that runs the second."""
    (ready, set_up), (wait, go) = os.pipe(), os.pipe()
    pid = os.fork()
    if pid == 0:
        try:
            next(case)
            os.write(set_up, b".")
            os.read(wait, 1)
            next(case, None)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    os.close(set_up)
    same(os.read(ready, 1), b".")

    def finish():
        os.write(go, b".")
        same(os.waitpid(pid, 0)[1], 0)

    finish.pid = pid
    return finish
