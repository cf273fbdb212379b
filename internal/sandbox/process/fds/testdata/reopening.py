"""Files that cannot simply be opened again as they were."""

import errno
import mmap
import os
import shutil
import subprocess

from common import fails, libc, same, write

AT_FDCWD, AT_SYMLINK_FOLLOW = -100, 0x400


def link(fd, name):
    same(libc.linkat(AT_FDCWD, f"/proc/self/fd/{fd}".encode(), AT_FDCWD, name.encode(), AT_SYMLINK_FOLLOW), 0)


def run(name):
    shutil.copy("/bin/cat", name)
    program = subprocess.Popen(["./" + name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    echo(program)
    return program


def echo(program):
    program.stdin.write(b".")
    same(program.stdout.read(1), b".")


def keeps_temporary_files_that_are_linked():
    os.mkdir("elsewhere")
    modes = os.O_RDWR, os.O_WRONLY
    early, late = ([os.open(".", os.O_TMPFILE | mode) for mode in modes] for _ in range(2))
    for fd in early + late:
        os.write(fd, b"first")
    for fd in early:
        link(fd, f"elsewhere/{fd}")
    yield
    for fd in late:
        link(fd, f"elsewhere/{fd}")
    for fd in early + late:
        os.write(fd, b" second")
        same(open(f"elsewhere/{fd}").read(), "first second")


def keeps_programs_that_may_no_longer_be_run():
    programs = {name: run(name) for name in ("named", "deleted", "linked")}
    twins = [subprocess.Popen(["./named"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for _ in range(16)]
    os.link("linked", "other")
    modes = {"named": 0o644, "deleted": 0, "linked": 0o6600}
    for name, mode in modes.items():
        os.chmod(name, mode)
    os.unlink("deleted")
    watcher, attributes = libc.inotify_init1(os.O_NONBLOCK), 4
    libc.inotify_add_watch(watcher, b".", attributes)
    yield
    fails(errno.EAGAIN, os.read, watcher, 999)
    for twin in twins:
        echo(twin)
    for name, program in programs.items():
        echo(program)
        same(os.stat(f"/proc/{program.pid}/exe").st_mode & 0o7777, modes[name])
    same((os.readlink(f"/proc/{twin.pid}/exe"), os.stat("other").st_mode & 0o7777), ("/tmp/case/named", 0o6600))
    fails(errno.EACCES, subprocess.run, ["./named"])


def keeps_a_file_opened_for_neither_reading_nor_writing():
    write("f", b"data")
    fd = os.open("f", 3)
    yield
    same(os.fstat(fd).st_size, 4)
    fails(errno.EBADF, os.read, fd, 1)


def keeps_a_written_file_with_a_large_attribute():
    fd = os.open("f", os.O_CREAT | os.O_RDWR)
    os.setxattr(fd, "user.large", b"x" * 4000)
    yield
    same(os.getxattr(fd, "user.large"), b"x" * 4000)


def fill_attributes(path):
    os.setxattr(path, "user.large", b"x" * 4000)
    try:
        for n in range(100):
            os.setxattr(path, f"user.{n}", b"y")
    except OSError as error:
        same(error.errno, errno.ENOSPC)


def refuses_a_written_file_with_no_room_for_attributes():
    os.open("f", os.O_CREAT | os.O_RDWR)
    fill_attributes("f")
    yield


def refuses_a_written_file_below_a_directory_with_no_room_for_attributes():
    os.makedirs("a/b")
    os.open("a/b/f", os.O_CREAT | os.O_RDWR)
    fill_attributes("a")
    yield


def refuses_a_program_that_is_mapped_for_writing():
    shutil.copy("/bin/sleep", "program")
    fd = os.open("program", os.O_RDWR)
    libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0)
    os.close(fd)
    program = subprocess.Popen(["./program", "1000"])
    yield
    same(program.poll(), None)


def refuses_an_offset_that_the_disk_cannot_have():
    fd = os.open("/etc/issue", os.O_RDONLY)
    os.lseek(fd, 1 << 50, os.SEEK_SET)
    os.unlink("/etc/issue")
    yield
