"""Files in /proc whose processes have ended, or whose holders can no longer reach them."""

import os
import select
import socket
import subprocess

from common import child, libc, same


def keeps_files_of_a_zombie():
    zombie = subprocess.Popen(["sleep", "999"])
    names = "io", "fd", "fdinfo", "environ", "mem", "smaps_rollup", "mountinfo", "statm", f"task/{zombie.pid}/io"
    files = {name: os.open(f"/proc/{zombie.pid}/{name}", os.O_RDONLY) for name in names}
    zombie.send_signal(3)
    status = os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT)
    yield
    same((os.read(files["statm"], 99), os.listdir(files["fd"]), os.read(files["environ"], 9)), (b"0 0 0 0 0 0 0\n", [], b""))
    assert b" /proc " in os.read(files["mountinfo"], 1 << 16)
    same(os.waitid(os.P_PID, zombie.pid, os.WEXITED), status)


def keeps_tables_whose_opener_has_been_reaped():
    ours, theirs = socket.socketpair()
    heads = {"self/mountinfo": b" /proc ", "mounts": b" /proc ", "net/dev": b"eth0", "thread-self/net/unix": b"RefCount"}
    if (pid := os.fork()) == 0:
        socket.send_fds(theirs, [b"x"], [os.open("/proc/" + name, os.O_RDONLY) for name in heads])
        os._exit(0)
    files = socket.recv_fds(ours, 1, len(heads))[1]
    os.waitpid(pid, 0)
    epoll = select.epoll()
    epoll.register(files[0], select.EPOLLPRI)
    yield
    for fd, text in zip(files, heads.values()):
        assert text in os.read(fd, 1 << 16), text
    epoll.unregister(files[0])


def keeps_late_files_in_another_root():
    def holder():
        os.mkdir("root")
        info = os.open("/proc/self/fdinfo/0", os.O_RDONLY)
        os.chroot("root")
        yield
        same((os.read(info, 4), os.listdir("/")), (b"pos:", []))

    finish = child(holder())
    yield
    finish()


def keeps_a_process_undumpable():
    get_dumpable, set_dumpable = 3, 4
    libc.prctl(set_dumpable, 0, 0, 0, 0)
    os.open("/proc/meminfo", os.O_RDONLY)
    yield
    same(libc.prctl(get_dumpable, 0, 0, 0, 0), 0)
