"""Work within its limits that takes more than a role has."""

import asyncio
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from forkyard import AsyncClient

from .rig import answer, background, control, expect, outcome, stopped, verdict

pytestmark = pytest.mark.known


def peak_mib(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def expect_no_loss(siblings, script):
    calls = [background(outcome, sibling.exec, script, timeout=100) for sibling in siblings]
    for _ in range(200):
        ended = [call.result() for call in calls if call.done()]
        expect("siblings within their limits", [got for got in ended if got.startswith("SandboxLost")][:1], [])
        if len(ended) == len(calls):
            return
        time.sleep(1)
    raise AssertionError("siblings within their limits: no answer")


@pytest.mark.parametrize(
    "read",
    [
        "data = file.read()",
        pytest.param(
            "os.readv(file.fileno(), [data := mmap.mmap(-1, 300 << 20, mmap.MAP_PRIVATE)])",
            marks=pytest.mark.bug("LD-4", "siblings within their limits: .*(out of memory|no answer)", sometimes=True),
        ),
    ],
    ids=["read", "readv"],
)
def test_siblings_that_each_read_a_large_file_in_one_call_take_turns(cluster, read):
    with cluster.start().create("base", memory_mb=1024) as box:
        box.exec("yes | head -c 300M >/data; python3 -c pass")
        snapshot = box.snapshot()
    load = f"import mmap, os, time; file = open('/data', 'rb'); {read}; time.sleep(2)"
    expect_no_loss(snapshot.fork(16, queue=60), ["python3", "-c", load])


STDIO = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    size_t size = atoi(words[3]) << 20;
    char *data = calloc(size, 1);
    FILE *file = fopen(words[2], words[1]);
    size_t moved = *words[1] == 'r' ? fread(data, 1, size, file) : fwrite(data, 1, size, file);
    sleep(2);
    return moved != size;
}
"""
#: As libstdc++ does, and in a program with threads.
VECTORS = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>
void *nothing(void *unused) { return 0; }
int main(int count, char **words) {
    size_t size = atoi(words[3]) << 20;
    pthread_t thread;
    pthread_create(&thread, 0, nothing, 0);
    struct iovec parts[] = {{calloc(9, 1), 9}, {calloc(size, 1), size - 9}};
    int file = open(words[2], *words[1] == 'r' ? 0 : O_WRONLY | O_CREAT, 0666);
    size_t moved = (*words[1] == 'r' ? readv : writev)(file, parts, 2);
    sleep(2);
    return moved != size;
}
"""


@pytest.mark.parametrize(("call", "library"), [("readv", "musl"), ("writev", "glibc")])
def test_siblings_that_each_move_a_large_vector_take_turns(cluster, tmp_path, call, library):
    """LD-4, LD-5"""
    compiler, source = ("musl-gcc -static", STDIO) if library == "musl" else ("gcc -pthread", VECTORS)
    subprocess.run(f"{compiler} -w -O1 -o move -xc -", shell=True, input=source, text=True, cwd=tmp_path, check=True)
    if call == "writev":
        cluster.volume("hosts", 4096)
    with (cluster.start() if call == "readv" else cluster.start(memory="3GiB")).create("base", memory_mb=1024) as box:
        box.write("/move", (tmp_path / "move").read_bytes(), mode=0o755)
        box.exec(f"yes | head -c {300 * (call == 'readv')}M >/data")
        assert box.exec("/move w /out 20 && /move r /out 20 && rm /out").exit_code == 0
        snapshot = box.snapshot()
    script = "/move r /data 300" if call == "readv" else "/move w /out 400; sync; rm /out"
    expect_no_loss(snapshot.fork(16, queue=60), script)


def test_failed_large_reads_hold_up_no_neighbour(cluster):
    """EC-1"""
    yard = cluster.start()
    offender, neighbour = yard.create("base", memory_mb=512), yard.create("base", memory_mb=512)
    program = """import mmap, os, ctypes
fd, buffer = os.open("/f", os.O_WRONLY), mmap.mmap(-1, 400 << 20, mmap.MAP_PRIVATE)
ctypes.CDLL(None).read(fd, ctypes.byref(ctypes.c_char.from_buffer(buffer)), 400 << 20)
while True: pass"""
    for box in offender, neighbour:
        box.exec("truncate -s 400M /f")
    for _ in range(5):
        offender.start(["python3", "-c", program])
    time.sleep(3)
    call = background(verdict, neighbour.exec, ["python3", "-c", "open('/f', 'rb').read(20 << 20)"])
    expect("the neighbour's read", answer(call, 90), "")


def test_siblings_that_each_write_a_large_file_in_one_call_are_held(cluster):
    cluster.volume("hosts", 4096)
    with cluster.start(memory="3GiB").create("base", memory_mb=1024) as box:
        box.exec("python3 -c pass")
        snapshot = box.snapshot()
    write = """python3 -c "open('/out', 'wb').write(bytes(400 << 20))"; sync; rm /out"""
    expect_no_loss(snapshot.fork(16, queue=60), write)


def test_forked_workers_do_not_use_up_the_daemons_descriptors(cluster):
    yard = cluster.start()
    cluster.add_host(wrapper=["prlimit", "--nofile=1024"])
    with yard.create("base", host="host0") as box:
        server = "x=$(head -c 1500000 /dev/urandom | base64 -w0); mkfifo /go /never /done; exec 3<>/never"
        box.write("/server.sh", server + "; read </go; for i in {1..128}; do (read -u3) & done; echo >/done; wait")
        box.exec("setsid bash /server.sh &>/dev/null & until [ -p /done ]; do sleep 0.1; done")
        siblings = box.snapshot().fork(12, host="host1")
    calls = [background(verdict, sibling.exec, "echo >/go; read </done", timeout=20) for sibling in siblings]
    expect("with few descriptors", {answer(call, 60) for call in calls} - {"", "excused"}, set())


async def test_writes_at_once_fit_in_a_gateway(cluster):
    cluster.start()
    async with AsyncClient() as yard:
        box, data = await yard.create("base"), os.urandom(4 << 20)
        with stopped(cluster.part("host0", "lazyfs")):
            writes = asyncio.gather(*(box.write("/usr/share/misc/new", data) for _ in range(200)))
            await asyncio.sleep(15)
        await writes
    peak = peak_mib(cluster.pid("gateway"))
    assert peak < 2048, f"the gateway took {peak} MiB"


async def test_reads_at_once_fit_in_a_gateway(cluster):
    """LD-6"""
    cluster.start()
    async with AsyncClient() as yard:
        box = await yard.create("base")
        await box.exec("truncate -s 12M /large; echo small >/small")

        async def size(path):
            return len(await box.read(path))

        assert await asyncio.gather(*map(size, ["/large", "/small"] * 200)) == [12 << 20, 6] * 200
    peak = peak_mib(cluster.pid("gateway"))
    assert peak < 2048, f"the gateway took {peak} MiB"


async def test_kept_tails_count_as_output(cluster):
    cluster.start()
    script = "head -c 600000 /dev/zero | tee /dev/stderr; : >/tmp/done-$$; exec sleep 600"
    async with AsyncClient() as yard:
        boxes, calls = [await yard.create("base", memory_mb=256) for _ in range(4)], []
        before = peak_mib(daemon := cluster.part("host0", "daemon"))
        for box in boxes:
            calls += [asyncio.create_task(box.exec(["sh", "-c", script], keep=(0, 256 << 10))) for _ in range(250)]
            await box.exec("until [ $(ls /tmp | wc -l) -ge 250 ]; do sleep 0.3; done", timeout=120)
        grown = peak_mib(daemon) - before
        await yard.destroy([box.id for box in boxes])
        await asyncio.gather(*calls, return_exceptions=True)
    assert grown < 400, f"the daemon grew by {grown} MiB"


def test_a_hold_for_an_outage_of_etcd_is_not_scored(cluster):
    """RK-5."""
    box = cluster.start("--capacity", "40TB").create("base", memory_mb=1024)
    grow = """timeout 10 python3 -c 'import time; [(b"x" * (10 << 20), time.sleep(0.1)) for _ in range(30)]'"""
    control(verdict(box.exec, "python3 -c pass"), "")
    time.sleep(5)
    with stopped(cluster.up.pid):  # it embeds etcd
        time.sleep(8)
        call = background(verdict, box.exec, grow)
        answer(call, 15)
    expect("without etcd", call.result(), "", "excused")
