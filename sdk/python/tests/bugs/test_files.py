"""A fork's files behave as its parent's did, and a sandbox's disk can always be saved."""

import os
import re
from pathlib import Path

import pytest

import forkyard

from .rig import ASK, KEEPER, begin, control, expect, finish, outcome, same_after_a_fork, verdict

known = pytest.mark.known

#: Whether the hosts have CAP_SYS_RESOURCE.
MAY_RAISE_LIMITS = int(re.findall(r"CapEff:\s(\w+)", Path("/proc/self/status").read_text())[0], 16) >> 24 & 1
OLD = 'with open("/data", "w") as f: f.write("old")\n'


def test_a_mapping_shows_a_file_that_is_rewritten_after_a_chmod(yard):
    program = """midway()
with open("/data") as f: view = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
subprocess.run("chmod 600 /data; printf new >/data", shell=True)
print(view[:].decode())"""
    same_after_a_fork(yard, OLD + program, "new")


def test_a_mapping_shows_a_write_through_another_name(yard):
    program = """os.link("/data", "/link")
reader, writer = os.open("/link", os.O_RDONLY), os.open("/data", os.O_RDWR)
midway()
os.pwrite(writer, b"new", 0)
print(mmap.mmap(reader, 0, prot=mmap.PROT_READ)[:].decode())"""
    same_after_a_fork(yard, OLD + program, "new")


def test_a_mapping_shows_an_empty_file_that_is_renamed_and_written(yard):
    program = """open("/a", "w").close(); reader = os.open("/a", os.O_RDONLY)
midway()
os.rename("/a", "/b")
with open("/b", "a") as f: f.write("new")
print(mmap.mmap(reader, 0, prot=mmap.PROT_READ)[:].decode())"""
    same_after_a_fork(yard, program, "new")


@pytest.mark.bug("KN-16", "after a fork: old")
@pytest.mark.parametrize(
    "steps",
    [
        """ends = socket.socketpair(); socket.send_fds(ends[0], [b"."], [fd]); os.close(fd)
subprocess.run("printf new 1<>/data", shell=True)
(fd,) = socket.recv_fds(ends[1], 1, 1)[1]""",
        """subprocess.run("chmod 600 /data; chmod -R 700 /many; printf new >/data", shell=True)""",
    ],
    ids=["a descriptor in flight", "thousands of other changes in between"],
)
@known
def test_a_mapping_shows_a_write_in_rarer_cases(yard, steps):
    program = f"""os.system("mkdir /many; cd /many; seq 5000 | xargs touch")
midway()
fd = os.open("/data", os.O_RDONLY)
{steps}
print(mmap.mmap(fd, 0, prot=mmap.PROT_READ)[:].decode())"""
    same_after_a_fork(yard, OLD + program, "new")


def test_a_reader_with_many_descriptors_survives_a_first_write(yard):
    program = """midway()
readers = [open("/data") for _ in range(300)]
view = mmap.mmap(readers[0].fileno(), 0, prot=mmap.PROT_READ)
subprocess.run("printf new 1<>/data", shell=True)
print(view[:].decode())"""
    same_after_a_fork(yard, OLD + program, "new")


def test_a_mapped_file_can_be_written_under_a_debugger(yard):
    program = """midway()
with open("/data") as f: view = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
traced_child()
print(error_of(lambda: open("/data", "r+") and "opened"))"""
    same_after_a_fork(yard, OLD + program, "opened")


@known
@pytest.mark.bug("KN-17", "after a fork: ETXTBSY")
def test_a_file_can_be_written_while_a_debugger_has_its_reader(yard):
    program = """midway()
with open("/data") as f: view = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
if (child := os.fork()) == 0: os.closerange(0, 3); signal.pause()
libc.ptrace(0x4206, child, 0, 0)  # PTRACE_SEIZE
print(error_of(lambda: open("/data", "r+") and "opened"))"""
    same_after_a_fork(yard, OLD + program, "opened")


@known
@pytest.mark.bug("UC-1", "after a fork: ETXTBSY")
def test_posix_spawn_can_send_output_to_a_file_that_is_mapped(yard):
    program = """midway()
with open("/data") as f: view = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
redirect = [(os.POSIX_SPAWN_OPEN, 1, "/data", os.O_WRONLY, 0)]
print(error_of(lambda: os.posix_spawn("/bin/true", ["true"], {}, file_actions=redirect) and "opened"))"""
    same_after_a_fork(yard, OLD + program, "opened")


@known
@pytest.mark.parametrize("limit", ["RLIMIT_NOFILE, (3, 3)", "RLIMIT_AS, (size, size)"], ids=["descriptors", "memory"])
def test_a_reader_at_its_limit_survives_a_first_write(yard, limit):
    """It sees the write, or the writer is told that there was none."""
    program = f"""midway()
with open("/data") as f: view = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
writer = subprocess.Popen("read x; printf new 2>&1 1<>/data", shell=True, stdin=subprocess.PIPE, bufsize=0)
size = int(open("/proc/self/statm").read().split()[0]) << 12
resource.setrlimit(resource.{limit})
writer.stdin.write(b"\\n"); writer.wait()
print(view[:].decode())"""
    with yard.create("base") as box:
        command = begin(box, OLD + program)
        (child,) = box.snapshot().fork()
        control(finish(box, command), "new")
    denied = [] if MAY_RAISE_LIMITS and "NOFILE" in limit else ["/bin/sh: 1: cannot create /data: Text file busy\nold"]
    expect("after a fork", finish(child, command), "new", *denied)


@known
def test_a_signal_fails_no_thread_that_begins_a_first_write_with_another(yard):
    program = """for i in range(100):
    with open(f"/tmp/{i}", "wb") as f: f.write(os.urandom(256 << 10))
midway()
signal.signal(signal.SIGUSR1, lambda *_: None); failed, together = [], threading.Barrier(3)
def write():
    for i in range(100):
        together.wait()
        if libc.open(b"/tmp/%d" % i, os.O_WRONLY) < 0: failed.append(i)
threads = [threading.Thread(target=write) for _ in range(3)]
for thread in threads: thread.start()
while alive := [thread for thread in threads if thread.is_alive()]:
    for thread in alive: libc.tgkill(os.getpid(), thread.native_id, signal.SIGUSR1)
    time.sleep(0.0003)
print("EINTR" if failed else "opened")"""
    same_after_a_fork(yard, program, "opened")


@known
def test_a_signal_fails_no_first_write_of_a_traced_thread(yard):
    program = """with open("/large", "wb") as f: f.write(os.urandom(200 << 20))
midway()
if (child := os.fork()) == 0:
    libc.ptrace(0, 0, 0, 0); signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, 0.01)
    os._exit(libc.open(b"/large", os.O_WRONLY) < 0)
while os.WIFSTOPPED(status := os.waitpid(child, 0)[1]): libc.ptrace(7, child, 0, os.WSTOPSIG(status))
print("EINTR" if status else "opened")"""
    same_after_a_fork(yard, program, "opened")


def test_old_and_new_processes_agree_on_ftok(yard):
    program = """libc.msgget(libc.ftok(b"/data", 1), 0o1600)
midway()
client = "import ctypes; c = ctypes.CDLL(None); exit(c.msgget(c.ftok(b'/data', 1), 0) < 0)"
print("no such queue" if subprocess.call(["python3", "-c", client]) else "found")"""
    same_after_a_fork(yard, OLD + program, "found")


def test_an_inode_number_that_was_recorded_still_holds(yard):
    program = """number = lambda: subprocess.check_output(["stat", "-c", "%i", "/data"])
before = number()
midway()
print(number() == before)"""
    same_after_a_fork(yard, OLD + program, "True")


def test_inode_numbers_fit_a_signed_word(yard):
    program = """os.link("/data", "/link")
midway()
print(subprocess.getoutput("[ $(stat -c %i /data) -eq $(stat -c %i /link) ] && echo same"))"""
    same_after_a_fork(yard, OLD + program, "same")


@pytest.mark.bug("KN-32", "after a fork: False")
def test_generated_code_sees_the_same_inode_number(yard):
    program = """code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
code.write(bytes.fromhex("b804000000 0f05 c3"))  # mov $SYS_stat, %eax; syscall; ret
stat = ctypes.CFUNCTYPE(ctypes.c_long, *[ctypes.c_char_p] * 2)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
def numbers(): assert stat(b"/data", out := ctypes.create_string_buffer(144)) == 0; return out[:16]
before = numbers()
midway()
print(numbers() == before)"""
    same_after_a_fork(yard, OLD + program, "True")


def test_a_directory_keeps_its_order(yard):
    program = """os.mkdir("/d"); places = "/d", "/etc", "/usr", "/"
for i in range(80): open(f"{places[i % 4]}/{i}", "w").close()
look = lambda: [[name for name in os.listdir(place) if name not in ("ready", "go")] for place in places]
before = look()
midway()
print(look() == before)"""
    same_after_a_fork(yard, program, "True")


def test_fdinfo_names_a_locked_file_as_stat_does(yard):
    program = """f = open("/lock", "w")
fcntl.flock(f, fcntl.LOCK_EX)
midway()
s = os.fstat(f.fileno())
name = f"{os.major(s.st_dev):02x}:{os.minor(s.st_dev):02x}:{s.st_ino} "
print(name in open(f"/proc/self/fdinfo/{f.fileno()}").read())"""
    same_after_a_fork(yard, program, "True")


@pytest.mark.bug("KN-31", "after a fork: 1 EEXIST")
def test_an_unlinked_file_has_no_links(yard):
    program = """midway()
f = open("/data")
missing = error_of(lambda: os.getxattr("/data", "user.x"))
os.unlink("/data")
print(os.fstat(f.fileno()).st_nlink, error_of(lambda: os.fchmod(f.fileno(), 0o600)), missing)"""
    same_after_a_fork(yard, OLD + program, "0 None ENODATA")


def test_shm_keeps_attributes_and_its_mode(yard):
    program = """open("/dev/.shm/x", "w").close()
os.setxattr("/dev/.shm/x", "user.note", b"kept")
os.chmod("/dev/.shm", 0o700)
midway()
note = error_of(lambda: os.getxattr("/dev/.shm/x", "user.note").decode())
print(note, oct(os.stat("/dev/.shm").st_mode & 0o7777))"""
    same_after_a_fork(yard, program, "kept 0o700")


@pytest.mark.bug("DSK-12", "after a fork: ctime False, mtime True, copied EXDEV, attributes \\['user.a'\\]")
def test_times_attributes_and_copy_file_range_are_as_in_the_parent(yard):
    program = """os.utime("/data", (1, 1))
log = open("/log", "w")
unnamed = os.open("/", os.O_TMPFILE | os.O_RDWR); os.setxattr(unnamed, "user.a", b"1")
changed = os.stat("/log").st_ctime_ns
midway()
copied = error_of(lambda: os.copy_file_range(os.open("/data", 0), os.open("/copy", os.O_CREAT | os.O_WRONLY), 3))
os.chmod("/data", 0o700); open("/data", "a").close()
ctime, mtime = os.stat("/log").st_ctime_ns == changed, os.stat("/data").st_mtime == 1
print(f"ctime {ctime}, mtime {mtime}, copied {copied}, attributes {os.listxattr(unnamed)}")"""
    same_after_a_fork(yard, OLD + program, "ctime True, mtime True, copied 3, attributes ['user.a']")


@pytest.mark.parametrize("opened", ["/data", "/link"])
def test_a_file_with_several_names_keeps_its_mtime_until_it_is_written(yard, opened):
    program = f"""os.link("/data", "/link"); os.utime("/data", (1, 1))
midway()
os.chmod("/data", 0o700); open("{opened}", "a").close()
print(*[(open(name).read(), os.stat(name).st_mtime, os.stat(name).st_nlink) for name in ("/data", "/link")])"""
    same_after_a_fork(yard, OLD + program, "('old', 1.0, 2) ('old', 1.0, 2)")


@known
@pytest.mark.bug("KN-35", "after a fork: ok")
def test_a_fork_has_no_more_room_than_its_parent(yard):
    program = """def write(name):
    with open(name, "wb") as f: f.write(os.urandom(45 << 20))
write("/first")
midway()
print(error_of(lambda: write("/second") or "ok"))"""
    same_after_a_fork(yard, program, "ENOSPC", disk_mb=64)


def test_a_failed_write_to_a_hard_link_leaves_a_disk_that_can_be_saved(yard):
    box = yard.create("base", disk_mb=64)
    box.exec("echo old >/root/a; ln /root/a /root/b")
    box.pause()
    fill = "yes >/fill; for i in $(seq 300); do echo >/root/x$i; done"
    box.exec(f"touch /root/x; {fill}; echo new >/root/a; rm -f /fill /root/x*")
    look = "cat /root/a /root/b; stat -c '%s %h' /root/a /root/b"
    before = box.exec(look).stdout
    expect("a pause", outcome(box.pause), "done")
    assert box.exec(look).stdout == before


def test_filling_the_disk_loses_no_earlier_write(yard):
    program = """
import os, sys
count = int(sys.argv[1])
for i in range(count):
    fd = os.open(f"/root/{i}", os.O_RDWR | os.O_CREAT)
    for k in range(5): os.pwrite(fd, b"x" * 4096, k * 8192)
    os.fsync(fd); os.close(fd)
os.system("fallocate -l 1G /fill 2>/dev/null")
for i in range(count):  # has the kernel write them back now, and not in 30 s
    fd = os.open(f"/root/{i}", os.O_RDONLY); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED); os.close(fd)
os.unlink("/fill")
bad = 0
for i in range(count):
    try: bad += open(f"/root/{i}", "rb").read().count(b"x") != 5 * 4096
    except OSError: bad += 1
print(bad)"""
    control(verdict(yard.create("base", disk_mb=64).exec, ["python3", "-c", program, "100"]), "0")
    box = yard.create("base", disk_mb=64)
    expect("files that are lost after fsync", verdict(box.exec, ["python3", "-c", program, "1200"]), "0")
    box.pause()


def damage_scratch(cluster):
    for path in cluster.dir.glob("hosts/*/scratch/*"):
        if path.stat().st_size > 1 << 20:
            with open(path, "r+b") as pack:
                pack.seek(1 << 19)
                pack.write(b"garbage")
    cluster.yard.evict()


def test_damaged_scratch_does_not_fail_every_later_save(cluster):
    yard = cluster.start(patience=10)
    box = yard.create("base")
    box.exec("head -c 8M /dev/urandom >/root/f")
    box.snapshot()
    damage_scratch(cluster)
    want = box.exec("head -c 8M /dev/urandom | dd of=/root/f conv=notrunc status=none; md5sum /root/f").stdout
    expect("a pause", outcome(box.pause), "done")
    assert box.exec("md5sum /root/f").stdout == want


def damage_memory(cluster, whole):
    """Spoils parks' packs and the files of offloaded pages: whole, or only what a wake leaves to the pager."""
    held = Path(f"/proc/{cluster.part('host0', 'daemon')}/fd").iterdir()
    offloaded = [fd for fd in held if re.search(r"/host0/.*(?<!disks/)#\d+", os.path.realpath(fd))]
    for path in [*cluster.dir.glob("hosts/*/scratch/*"), *offloaded]:
        size = path.stat().st_size
        with open(path, "r+b") as file:
            for at in range(0, size, 4096) if whole else range(2 << 20, size - (2 << 20), 4096):
                os.pwrite(file.fileno(), b"garbage", at)
    cluster.yard.evict()


@pytest.mark.filterwarnings("ignore:.*files alone")
def test_damaged_memory_leaves_the_files(cluster):
    yard = cluster.start(patience=10)
    for offload, whole, error in (False, True, "Corrupt"), (False, False, "Corrupt"), (True, False, "SandboxLost"):
        boxes = {want: yard.create("base") for want in ("latest", "saved")}
        for box in boxes.values():
            box.write("/note", "saved")
            box.snapshot() if whole else box.pause()  # a snapshot leaves a capture of the files in scratch
            box.write("/keeper.py", KEEPER)
            box.exec("python3 /keeper.py 32 0 &>/dev/null & until [ -e /listening ]; do sleep 0.05; done")
            box.write("/note", "latest")
            forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {"offload": offload}))
        damage_memory(cluster, whole)
        for want, box in boxes.items():
            control(outcome(box.exec, ASK).partition(":")[0], error)
            expect("a pause", outcome(box.pause).partition(":")[0], error)
            box.resume(or_files_only=want == "latest")
            expect("its files", box.exec("cat /note").stdout, want)
            box.destroy()


@pytest.mark.parametrize("save", ["snapshot", "pause"])
def test_damaged_scratch_that_only_the_upload_reads_fails_no_save(cluster, save):
    box = cluster.start(patience=10).create("base")
    want = box.exec("head -c 8M /dev/urandom >/root/f; md5sum /root/f").stdout
    # A snapshot that is refused has captured the files, and uploaded nothing.
    command = begin(box, 'os.lseek(os.open("/etc/passwd", 0), 17 << 40, 0); midway()')
    control(outcome(box.snapshot).partition(":")[0], "Uncapturable")
    finish(box, command)
    damage_scratch(cluster)
    expect("a save", outcome(getattr(box, save)), "done")
    box.pause()
    assert box.exec("md5sum /root/f").stdout == want
