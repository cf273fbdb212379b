"""More forms of bugs whose first test is in another file. Each is a claim of docs/known-issues.md."""

import pytest
from e2b import Sandbox, Template

from .rig import PYTHON, answer, background, control, expect, same_after_a_fork, verdict
from .test_files import OLD
from .test_kernel_state import same

pytestmark = pytest.mark.known


@pytest.mark.bug("UC-1", "after a fork: old")
def test_a_later_mapping_shows_what_posix_spawn_has_sent_to_its_file(yard):
    program = """midway()
reader, redirect = os.open("/data", 0), [(os.POSIX_SPAWN_OPEN, 1, "/data", os.O_WRONLY, 0)]
os.waitpid(os.posix_spawn("/usr/bin/printf", ["printf", "new"], {}, file_actions=redirect), 0)
print(mmap.mmap(reader, 0, prot=mmap.PROT_READ)[:].decode())"""
    same_after_a_fork(yard, OLD + program, "new")


@pytest.mark.bug("UC-3", "after a fork: EBADF")
def test_a_thread_that_waits_on_a_closed_pipe_gets_its_bytes(yard):
    program = """r, w = os.pipe(); r = fcntl.fcntl(r, fcntl.F_DUPFD, 99)
threading.Thread(target=lambda: print(error_of(lambda: os.read(r, 9).decode()))).start(); time.sleep(0.5)
os.close(r); midway(); time.sleep(0.5); os.write(w, b"bytes")"""
    same_after_a_fork(yard, program, "bytes")


def test_a_half_done_send_leaves_a_reset_for_the_next(yard):
    """It takes two captures, as `same` makes."""
    body = """
a, b = tcp_pair(); got = []
(sender := threading.Thread(target=lambda: got.append(attempt(a.sendall, bytes(30 << 20))))).start(); time.sleep(.5)
yield
time.sleep(.5); b.close(); sender.join(); return got[0]
"""
    same(yard, body, "'ECONNRESET'")


#: What a program does before the fork, and what is true afterwards if it is left alone.
SMALL = {
    "the id of a watch": (
        'i = libc.inotify_init(); old = libc.inotify_add_watch(i, b"/etc", 256); libc.inotify_rm_watch(i, old)'
        "; os.read(i, 99)",
        'libc.inotify_add_watch(i, b"/usr", 256) != old',
    ),
    "coredump_filter": (
        'with open("/proc/self/coredump_filter", "w") as f: f.write("0x7")',
        'int(open("/proc/self/coredump_filter").read(), 16) == 7',
    ),
    "the mode of pts": ('os.chmod("/dev/pts", 0o711)', 'os.stat("/dev/pts").st_mode & 0o777 == 0o711'),
    "mincore": (
        """area = mmap.mmap(-1, 8 << 20, mmap.MAP_PRIVATE); area.write(b"x" * (4 << 20))
start, pages = ctypes.byref(ctypes.c_char.from_buffer(area)), ctypes.create_string_buffer(2048)""",
        "libc.mincore(start, 8 << 20, pages) == 0 and not pages.raw[-1] & 1",
    ),
    "an event too many": (
        OLD + 'reader = open("/data"); i = libc.inotify_init1(os.O_NONBLOCK); libc.inotify_add_watch(i, b"/data", 16)',
        'open("/data", "a") and error_of(lambda: os.read(i, 99)) == "EAGAIN"',
    ),
}


STILL_DIFFER = ("the id of a watch", "mincore", "an event too many")
DIFFERS = pytest.mark.bug("UC-6", "after a fork: False")


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=DIFFERS) if name in STILL_DIFFER else name for name in SMALL]
)
def test_a_small_thing_is_as_in_the_parent(yard, name):
    before, after = SMALL[name]
    same_after_a_fork(yard, f"{before}\nmidway()\nprint({after})", "True")


def test_two_stars_copy_from_any_depth_through_e2b(yard, tmp_path):
    (tmp_path / "src/a/b").mkdir(parents=True)
    for name in "src/a/near.py", "src/a/b/far.py":
        (tmp_path / name).touch()
    Template.build(Template(file_context_path=tmp_path).from_base_image().copy("src/**/*.py", "/all/"), "stars")
    found = Sandbox.create("stars").commands.run("find /all").stdout
    control("near.py" in found, True)
    expect("two levels down", "copied" if "/all/a/b/far.py" in found else "left out", "copied")


def test_closing_a_terminal_ends_a_line_that_was_begun_before_a_pause(yard):
    def close(meanwhile):
        box = yard.create("base")
        command = box.start("cat >/dev/null", pty=(24, 80))
        command.send("abc")
        meanwhile(box)
        command.send("", close=True)
        return answer(background(verdict, command.wait), 10)

    control(close(lambda box: None), "abc")
    expect("after a pause", close(lambda box: box.pause()), "abc")


@pytest.mark.parametrize(
    "path",
    [
        "/large",
        pytest.param("/proc/self/root/large", marks=pytest.mark.bug("UC-2", "after a fork: old", sometimes=True)),
    ],
)
def test_a_reader_that_comes_during_a_first_write_maps_the_new_bytes(yard, path):
    program = f"""with open("/large", "wb") as f: f.write(b"old" + os.urandom(400 << 20))
midway()
os.chmod("/large", 0o600); free = os.statvfs("/").f_bfree
(writer := threading.Thread(target=lambda: os.write(os.open("{path}", os.O_WRONLY), b"new"))).start()
while writer.is_alive() and free - os.statvfs("/").f_bfree < 256: pass
reader = os.open("/large", 0); writer.join()
print(mmap.mmap(reader, 3, prot=mmap.PROT_READ)[:].decode())"""
    same_after_a_fork(yard, program, "new")


@pytest.mark.bug("UC-2", "at the end of the copy: old", sometimes=True)
@pytest.mark.parametrize("first", ["os.stat(path)", "os.chmod(path, 0o600)"], ids=["ordinary", "after a chmod"])
def test_a_reader_that_comes_at_the_end_of_a_first_write_maps_the_new_bytes(yard, first):
    """Each reader comes a little later than the last if that one was early, and a little earlier if it was late."""
    program = f"""delay, seen = 0.005, set()
for path in map("/tmp/%d".__mod__, range(200)):
    {first}; opened = []
    writer = threading.Thread(target=lambda: opened.append(os.open(path, os.O_WRONLY)))
    if sys.argv[1] == "before": reader = os.open(path, 0); writer.start()
    else: writer.start(); time.sleep(delay); delay *= 0.9 if opened else 1.1; reader = os.open(path, 0)
    writer.join(); os.write(opened[0], b"new")
    with mmap.mmap(reader, 3, prot=mmap.PROT_READ) as view: seen.add(view[:].decode())
    os.close(reader); os.close(opened[0])
print(max(seen))"""

    def mapped(box, when):
        return verdict(box.exec, ["python3", "-c", PYTHON + program, when])

    parent = yard.create("base")
    parent.exec("for i in $(seq 0 199); do printf old >/tmp/$i; done")
    early, late = parent.snapshot().fork(2)
    control((mapped(parent, "during"), mapped(early, "before")), ("new", "new"))
    expect("at the end of the copy", mapped(late, "during"), "new")


@pytest.mark.parametrize("call", ["read", "write"])
def test_a_call_on_a_closed_socket_with_a_timeout_leaves_the_next_file_alone(yard, call):
    program = f"""a, b = socket.socketpair(); junk = ctypes.create_string_buffer(b"JUNKJUNK")
for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO: a.setsockopt(1, option, struct.pack("qq", 600, 0))
while error_of(lambda: a.send(bytes(4096), socket.MSG_DONTWAIT)) != "EAGAIN": pass
fd = a.detach()
threading.Thread(target=lambda: libc.{call}(fd, junk, 8), daemon=True).start(); time.sleep(0.5)
os.close(fd); assert os.open("/result", os.O_RDWR | os.O_CREAT) == fd; os.pwrite(fd, b"keptkept", 0)
midway(); time.sleep(0.5)
print(os.lseek(fd, 0, os.SEEK_CUR), os.pread(fd, 9, 0).decode())"""
    same_after_a_fork(yard, program, "0 keptkept")


@pytest.mark.parametrize(
    ("top", "then"),
    [("/a", "true"), ("/a", "mkdir -p /a/b/new"), ("/a", "touch /a"), ("/dev/a", "true")],
    ids=["gone", "made again", "a file", "in dev"],
)
def test_a_removed_directorys_parent_stays_empty(yard, top, then):
    program = f"""os.makedirs("{top}/b/c"); os.chdir("{top}/b/c"); os.system("cd /; rm -r {top}; {then}")
midway()
print(os.listdir(".."))"""
    same_after_a_fork(yard, program, "[]")


@pytest.mark.parametrize(
    ("first", "keys"),
    [
        ("read", "y\n"),
        ("read -n1", "y"),
        ("true", "y\t"),
    ],
    ids=["a line", "a raw key", "a tab"],
)
def test_closing_a_terminal_ends_one_reader(yard, first, keys):
    with yard.create("base") as box:
        command = box.start(f": >/ended; {first}; cat; echo >>/ended; cat; echo >>/ended", pty=(24, 80))
        for step in {"data": keys}, {"close": True}:
            box.exec("sleep 2")
            command.send(**step)
        expect("readers that ended", verdict(box.exec, "sleep 2; wc -l </ended"), "1")


@pytest.mark.bug("UK-11", "readers that ended: 2")
def test_closing_a_terminal_after_an_erased_line_ends_one_reader(yard):
    test_closing_a_terminal_ends_one_reader(yard, "true", "y\x7f")
