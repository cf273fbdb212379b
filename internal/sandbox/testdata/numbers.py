"""Changes a tree at random until /stop exists. Everything must keep its numbers, and share them with nothing else."""

import os
import random

rng = random.Random()
top = "/usr/lib/python3.11"  # the image's own, so there are inherited files from the start
known = {}  # by path: its numbers and its kind


def numbers(path):
    status = os.lstat(path)
    return status.st_dev, status.st_ino


def note(path, kind):
    known[path] = (numbers(path), kind)


def pick(*kinds):
    return rng.choice([path for path, (_, kind) in known.items() if kind in kinds])


def change(serial):
    new = f"{pick('dir')}/n{serial}"
    action = rng.choice("create create mkdir symlink fifo link write chmod rename move unlink unlink unlink".split())
    if len(new) > 200:
        return
    if action == "create":
        open(new, "w").close()
        note(new, "file")
    elif action == "mkdir":
        os.mkdir(new)
        note(new, "dir")
    elif action == "symlink":
        os.symlink("x", new)
        note(new, "other")
    elif action == "fifo":
        os.mkfifo(new)
        note(new, "other")
    elif action == "link":
        old = pick("file")
        os.link(old, new)
        known[new] = known[old]
    elif action == "write":
        with open(pick("file"), "a") as file:
            file.write("#")
    elif action == "chmod":
        os.chmod(pick("file", "dir"), 0o755)
    elif action == "unlink" and sum(kind == "file" for _, kind in known.values()) > 30:
        old = pick("file", "other")
        os.unlink(old)
        del known[old]
    elif action in ("rename", "move"):
        old = pick("dir") if action == "move" else pick("file", "other")
        if not new.startswith(old + "/"):
            os.rename(old, new)
            for path in [path for path in known if path == old or path.startswith(old + "/")]:
                known[new + path[len(old) :]] = known.pop(path)


def verify():
    owners = {}
    for path, record in known.items():
        assert numbers(path) == record[0], (path, record, numbers(path))
        assert owners.setdefault(record[0], record) is record, path
        if record[1] == "dir":
            for entry in os.scandir(path):
                assert entry.inode() == known[entry.path][0][1], (entry.path, entry.inode(), known[entry.path])


for part in ("xml", "email"):
    for directory, _, files in os.walk(f"{top}/{part}"):
        note(directory, "dir")
        for name in files:
            note(f"{directory}/{name}", "file")
for path in ("/", "/tmp", "/dev/shm", "/usr"):
    note(path, "fixed")
print("began", flush=True)
serial = 0
while not os.path.exists("/stop"):
    serial += 1
    change(serial)
    verify()
