"""A store, a file server or a disk that is slow, and never silent for long, is not scored."""

import time

import pytest

from forkyard import Interrupted

from .bad_store import Endpoint, url
from .rig import background, begin, control, expect, outcome, repeating, stopped, verdict
from .test_shared_machine import slowed

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def with_cold_files(yard, mib, count=1):
    """Returns sandboxes that each have a /data of their own, which only the store has."""

    def one():
        with yard.create("base", memory_mb=128) as parent:
            parent.exec(f"head -c {mib}M /dev/urandom >/data")
            return parent.snapshot().fork()[0]

    boxes = [one() for _ in range(count)]
    yard.evict()
    return boxes


def reader(cluster, command):
    """Returns a function that runs the command on a cold file, which takes 8 s to read from a slow store."""
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def read(fault):
        (box,) = with_cold_files(yard, 20)
        box.exec("timeout 1 sleep 0; cat /dev/null; python3 -Sc 'import signal'")
        store.fault = fault
        return verdict(box.exec, command)

    return read


def test_a_timer_that_falls_due_after_a_slow_store_has_done_is_not_scored(cluster):
    read = reader(cluster, "timeout 20 sh -c 'cat /data >/dev/null; sleep 14; echo read'")
    control(read(None), "read")
    expect("at 20 Mbit/s", read("slow"), "read", "excused")


def test_an_alarm_with_no_handler_is_not_scored_while_the_store_is_slow(cluster):
    read = reader(
        cluster, ["python3", "-Sc", "import signal; signal.alarm(5); open('/data', 'rb').read(); print('read')"]
    )
    control(read(None), "read")
    expect("at 20 Mbit/s", read("slow"), "read", "excused")


def test_an_alarm_that_kills_a_child_is_not_scored_while_the_store_is_slow(cluster):
    child = "import signal; signal.alarm(5); open('/data', 'rb').read(); print('read')"
    read = reader(cluster, f'exec 2>/dev/null; python3 -Sc "{child}" || echo failed')
    control(read(None), "read")
    expect("at 20 Mbit/s", read("slow"), "read", "excused")


def test_a_wait_for_a_store_that_neighbours_keep_busy_is_not_scored(cluster):
    read = "cat /data >/dev/null && echo read"
    store = Endpoint({})
    yard = cluster.start("--store", url(store), memory="3GiB")
    alone, box, *neighbours = with_cold_files(yard, 32, 17)
    store.fault = "limited"
    control(verdict(alone.exec, read, timeout=5), "read")
    reading = [background(verdict, neighbour.exec, read) for neighbour in neighbours]
    got = verdict(box.exec, read, timeout=5)
    for each in reading:
        each.result()
    expect("beside 15 readers", got, "read", "excused")


def test_very_short_stalls_add_up_to_an_excuse(cluster):
    """A busy machine may stretch a stall until it counts."""
    lookups = ["python3", "-c", "import os\nfor i in range(20000): os.path.exists(f'/usr/lib/{os.getpid()}-{i}')"]
    box = cluster.start().create("base")
    began = time.monotonic()
    control(verdict(box.exec, lookups), "")
    timeout = 4 * (time.monotonic() - began)
    lazyfs = cluster.part(box.host, "lazyfs")

    def stutter():
        with stopped(lazyfs):
            time.sleep(0.2)
        time.sleep(0.01)

    with repeating(stutter):
        got = verdict(box.exec, lookups, timeout=timeout)
    expect("with four times the time that it needs", got, "", "excused")


def test_a_slow_disk_is_not_scored(cluster):
    write = "dd if=/dev/zero of=/data bs=4k count=4000 oflag=direct status=none"
    volume = cluster.volume("hosts", 6000)
    box = cluster.start().create("base")
    control(verdict(box.exec, write, timeout=5), "")
    with slowed(volume):
        got = verdict(box.exec, write, timeout=5)
    expect("on a slow disk", got, "", "excused")


def test_a_signal_fails_no_thread_that_comes_late_to_a_slow_first_write(cluster):
    program = """midway()
signal.signal(signal.SIGUSR1, lambda *_: None); got = []
first, second = (threading.Thread(target=lambda: got.append(libc.open(b"/data", os.O_WRONLY))) for _ in range(2))
first.start(); time.sleep(3); second.start()
while second.is_alive(): libc.tgkill(os.getpid(), second.native_id, signal.SIGUSR1); time.sleep(0.01)
print("EINTR" if min(got) < 0 else "opened")"""
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def write(fault):
        (box,) = with_cold_files(yard, 20)
        command = begin(box, program)
        store.fault = fault
        box.write("/go", "")
        try:
            return box.command(command).wait().stdout.strip()
        except Interrupted as error:
            return error.result.stdout.strip()

    control(write(None), "opened")
    expect("at 20 Mbit/s", write("slow"), "opened")


def first_writer(cluster):
    """Returns a function that makes a first write under signals, while the store is away for that many seconds."""
    program = """midway()
signal.signal(signal.SIGUSR1, lambda *_: None)
sender = subprocess.Popen(["sh", "-c", "while kill -USR1 $PPID; do sleep 0.1; done"])
for name in b"/ready", b"/data":  # the first only brings in the code
    os.stat(name); time.sleep(0.5)
    if name == b"/data":
        open("/warm", "w").close()
        while not os.path.exists("/away"): time.sleep(0.02)
    fd = libc.open(name, os.O_WRONLY)
sender.kill(); sender.wait()
print("EINTR" if fd < 0 else "opened")"""
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def write(seconds, meanwhile=lambda _: None):
        (box,) = with_cold_files(yard, 20)
        command = begin(box, program)
        box.write("/go", "")
        box.exec("until [ -e /warm ]; do sleep 0.02; done")
        store.fail_for(seconds, "away")
        box.write("/away", "")
        meanwhile(box)
        try:
            return box.command(command).wait().stdout.strip()
        except Interrupted as error:
            return error.result.stdout.strip()

    control(write(3), "opened")
    return write


def test_a_signal_fails_no_first_write_that_waits_out_an_outage_of_the_store(cluster):
    expect("after 14 s", first_writer(cluster)(14), "opened")


def test_a_signal_fails_no_first_write_that_is_captured_in_an_outage_of_the_store(cluster):
    def capture(box):
        time.sleep(12)
        print(outcome(box.snapshot))

    expect("after 30 s", first_writer(cluster)(30, capture), "opened")


def test_a_conversion_of_memory_holds_up_no_strangers_first_write(cluster):
    """The conversion takes 8 s to read its memory from a sound store. A first write of that sandbox waits for it."""
    program = """area = mmap.mmap(-1, 320 << 20, mmap.MAP_PRIVATE)
for _ in range(320): area.write(os.urandom(1 << 20))
midway()
if not os.fork():
    open("/warm", "w").close()
    while not os.path.exists("/write"): time.sleep(0.02)
    os.open(open("/write").read(), os.O_WRONLY); os._exit(0)
while not os.path.exists("/convert"): time.sleep(0.02)
area.madvise(18); os.wait()  # MADV_WIPEONFORK"""
    store = Endpoint({})
    yard = cluster.start("--store", url(store), memory="3GiB")

    def write(theirs):
        with yard.create("base", memory_mb=1024) as parent:
            command = begin(parent, program)
            snapshot = parent.snapshot()
        yard.evict()
        with snapshot.fork()[0] as stranger, yard.create("base") as victim:
            stranger.exec("cat /etc/passwd /etc/group; touch /go; until [ -e /warm ]; do sleep 0.02; done")
            victim.exec("timeout 3 sh -c 'cat /etc/passwd; : >>/etc/profile'")
            store.fault = "limited"
            stranger.write("/convert", "")
            time.sleep(1)
            stranger.write("/write", theirs)
            time.sleep(1)
            got = verdict(victim.exec, "timeout 3 sh -c ': >>/etc/passwd'")
            store.fault = None
            print(verdict(stranger.command(command).wait))
            return got

    control(write("/etc/group"), "")
    expect("beside a stranger's conversion", write("/etc/passwd"), "")
