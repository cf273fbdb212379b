"""What programs have noted of files and directories still holds after a fork."""

from pathlib import Path

import pytest

from .rig import begin, control, expect, finish, same_after_a_fork

pytestmark = pytest.mark.known


@pytest.mark.bug("TC-4", "after a fork: 1 links, a new ctime")
def test_a_write_leaves_the_directories_above_its_file_alone(yard):
    program = """os.makedirs("/a/b/c"); os.mkdir("/a/d"); open("/a/b/c/f", "w").close()
changed = os.stat("/a").st_ctime_ns
midway()
open("/a/b/c/f", "a").close()
now = os.stat("/a")
print(now.st_nlink, "links,", "its ctime" if now.st_ctime_ns == changed else "a new ctime")"""
    same_after_a_fork(yard, program, "4 links, its ctime")


@pytest.mark.bug("TC-4", "after a fork: another entry")
def test_a_place_in_a_directory_can_be_sought_again(yard):
    program = """os.mkdir("/d")
for i in range(5000): open(f"/d/{i}", "w").close()
libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p; libc.telldir.restype = ctypes.c_long
directory = ctypes.c_void_p(libc.opendir(b"/d"))
read = lambda: (entry := libc.readdir(directory)) and ctypes.string_at(entry + 19)
for _ in range(100): read()
place, name = libc.telldir(directory), read()
midway()
libc.seekdir(directory, ctypes.c_long(place))
print("the same entry" if read() == name else "another entry")"""
    same_after_a_fork(yard, program, "the same entry")


@pytest.mark.parametrize("mode", ["r", pytest.param("a", marks=pytest.mark.bug("DSK-12", "after a fork: dirty"))])
def test_git_calls_a_file_clean_that_is_only_held_open(yard, mode):
    program = f"""
commit = "git init -q /r; cd /r; seq 9 >a; sleep 1.1; git add .; git -c user.name=a -c user.email=b commit -qm x"
subprocess.run(commit, shell=True, check=True)
held = open("/r/a", "{mode}")
midway()
print("dirty" if subprocess.call("git diff-index --quiet HEAD", shell=True, cwd="/r") else "clean")"""
    same_after_a_fork(yard, program, "clean")


def test_fakeroot_remembers_an_owner(yard):
    """It is this machine's, since the tests' sandboxes can download nothing."""
    script = "touch /f; chown 7 /f; touch /ready; until [ -e /go ]; do sleep 0.02; done; stat -c %u /f"
    box = yard.create("base")
    for path in "bin/fakeroot-sysv", "bin/faked-sysv", "lib/x86_64-linux-gnu/libfakeroot/libfakeroot-sysv.so":
        box.write(f"/usr/{path}", Path("/usr", path).read_bytes(), mode=0o755)
    command = begin(box, f'os.execlp("fakeroot-sysv", "fakeroot", "sh", "-ec", {script!r})')
    (child,) = box.snapshot().fork()
    control(finish(box, command), "7")
    expect("after a fork", finish(child, command), "7")
