"""An inode number that a process knows never comes to name another file."""

import pytest

from .rig import begin, expect, finish

# ext4 passes over numbers that were freed a moment ago while it has others at hand, so this makes many files.
LOADS_AND_DELETES = """
import shutil
for n in range(2):
    source = b"int answer(void) { return %d; }" % n
    subprocess.run(["gcc", "-shared", "-xc", "-o", f"/{n}.so", "-"], input=source, check=True)
def number(path): return os.stat(path).st_ino
def touch(path): open(path, "w").close(); return path
gone = [touch(f"/gone{i}") for i in range(8)] + [shutil.copy("/0.so", "/old.so")]
old, known = ctypes.CDLL("/old.so"), number("/old.so")
for path in gone: os.unlink(path)
midway()
os.mkdir("/new")
made = {number(path): path for path in (touch(f"/new/{i}") for i in range(33000))}
new = ctypes.CDLL(shutil.copy("/1.so", made.get(known, "/new/0")))
print(old.answer(), new.answer())
"""


@pytest.mark.parametrize("moves", ["fork", "pause pause", "park", "park fork", "park wake pause", "graft"])
def test_a_new_library_is_not_taken_for_a_deleted_one(yard, moves):
    """FS-1."""
    box = yard.create("base")
    command = begin(box, LOADS_AND_DELETES)
    for move in moves.split():
        if move == "fork":
            (box,) = box.snapshot().fork()
        elif move == "graft":
            (box,) = box.snapshot().fork(files={"/srv": yard.create("base").snapshot()})
        elif move == "park":
            box.park()
        else:
            if move == "pause":
                box.pause()
            box.exec("true")
    expect(f"after {moves}", finish(box, command), "0 1")
