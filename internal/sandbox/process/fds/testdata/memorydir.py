"""The sandbox's one tmpfs, and the attributes of files that a restore makes again."""

import os
import socket
import stat
import struct

from common import libc, same, write

TOP = "/dev/.shm"
ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
ACL = struct.pack("I" + "HHi" * 6, 2, 1, 7, -1, 2, 5, 1000, 4, 5, -1, 8, 4, 70000, 16, 5, -1, 32, 0, -1)
CAPABILITY = struct.pack("5I", 0x2000001, 1 << 10, 0, 0, 0)


def described(path, **how):
    s = os.stat(path, **how)
    extended = {name: os.getxattr(path, name, **how) for name in os.listxattr(path, **how)}
    return oct(s.st_mode), s.st_uid, s.st_gid, s.st_nlink, s.st_size, s.st_mtime_ns, extended


def tree():
    found = {TOP: described(TOP)}
    for folder, folders, files in os.walk(TOP):
        for name in folders + files:
            path = f"{folder}/{name}"
            found[path] = described(path, follow_symlinks=False), os.path.islink(path) and os.readlink(path)
    return found


def keeps_a_tree_with_every_kind_of_file():
    os.makedirs(f"{TOP}/a/b")
    os.chdir(f"{TOP}/a")
    write("file", b"data")
    os.link("file", "b/link")
    os.link("file", "../gone")
    opened = open("../gone", "rb")
    os.unlink("../gone")
    os.symlink("/etc", "symlink")
    os.lchown("symlink", 5, 6)
    os.mkfifo("fifo", 0o640)
    fifo = os.open("fifo", os.O_RDWR)
    os.write(fifo, b"queued")
    os.mknod("whiteout", stat.S_IFCHR)
    socket.socket(socket.AF_UNIX).bind("stale")
    server = socket.create_server(f"{TOP}/a/b/socket", family=socket.AF_UNIX)
    os.setxattr("file", "user.empty", b"")
    os.setxattr("file", "security.capability", CAPABILITY)
    for path in "file", "b", TOP:
        os.setxattr(path, "user.note", path.encode() * 100)
        os.setxattr(path, ACCESS, ACL)
    os.setxattr(".", DEFAULT, ACL)
    os.chown("b", 7, 8)
    os.chmod("b", 0o2500)
    os.chmod(TOP, 0o750)
    watcher = libc.inotify_init()
    libc.inotify_add_watch(watcher, b"b", 0x100)
    before = tree()
    yield
    after = tree()
    for path in before | after:
        same(after.get(path), before.get(path))
    same((os.getcwd(), opened.read(), os.read(fifo, 9)), (f"{TOP}/a", b"data", b"queued"))
    same(os.fstat(opened.fileno()).st_ino, os.stat("b/link").st_ino)
    socket.socket(socket.AF_UNIX).connect("b/socket")
    server.accept()
    write("b/new", b"")
    same(os.read(watcher, 99)[16:19], b"new")


def keeps_the_mode_of_an_empty_one():
    os.chmod(TOP, 0o700)
    yield
    same(oct(os.stat(TOP).st_mode), "0o40700")


def keeps_a_listing_that_is_half_read():
    names = [f"{i * 7919 % 3000:0100}" for i in range(3000)]
    for name in names:
        write(f"{TOP}/{name}", b"")
    listing = os.scandir(TOP)
    seen = [next(listing).name]
    yield
    same(sorted(seen + [entry.name for entry in listing]), sorted(names))


def keeps_the_attributes_of_files_without_names():
    write("unlinked", b"data")
    files = [os.open(".", os.O_TMPFILE | os.O_RDWR), os.open("unlinked", os.O_RDONLY), os.memfd_create("m")]
    os.unlink("unlinked")
    for fd in files:
        os.setxattr(fd, "user.large", b"x" * 3000)
    os.setxattr(files[0], ACCESS, ACL)
    os.setxattr(files[0], "security.capability", CAPABILITY)
    before = [described(fd) for fd in files]
    yield
    for fd, was in zip(files, before):
        same(described(fd), was)
