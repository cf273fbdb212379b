"""A repeat, or a call that another has overtaken, hides no loss. The tests share their crashes' cluster."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys

import pytest

from forkyard import (
    AlreadyExists,
    AsyncClient,
    AsyncSandbox,
    Client,
    Interrupted,
    Invalid,
    LimitExceeded,
    NotFound,
    SandboxLost,
    Unavailable,
    sync,
)
from forkyard._transport import Stream

from .late import held_requests
from .rig import BINARY, Cluster, until

pytestmark = pytest.mark.filterwarnings("ignore:.*no processes")


@pytest.fixture(scope="module")
def crash():
    """Returns a function that kills the daemon, and waits until a sandbox is lost."""
    with contextlib.closing(Cluster()) as cluster:
        onlooker = cluster.start()

        def lose(box):
            os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
            until(lambda: onlooker.sandbox(box.id).info().state == "lost", "the loss", every=0.05)

        yield lose


@pytest.fixture
async def box(crash):
    async with AsyncClient() as yard, await yard.create(queue=60) as box:
        yield box


@pytest.fixture
async def others(box):
    """Another client's handle on the box."""
    async with AsyncClient() as yard:
        yield yard.sandbox(box.id)


async def test_a_repeated_rollback_hides_no_later_loss(box, others, crash):
    """CO-4, SD-16."""
    snapshot = await box.snapshot()
    await box.rollback(snapshot, key="k")
    crash(box)
    await others.resume(queue=60)
    await box.rollback(snapshot, key="k")
    with pytest.raises(SandboxLost):
        await box.exec("true")


@pytest.mark.parametrize("salvaged", [True, False])
async def test_a_resume_says_if_another_has_recovered_it_in_the_other_way(box, others, crash, salvaged):
    """RC-5, RC-6. Its last save is from an earlier salvage, and so has no processes either."""
    crash(box)
    await box.resume(salvaged=True, queue=60)
    crash(box)
    with pytest.raises(SandboxLost) as lost:
        await box.pause()
    assert lost.value.salvaged
    await others.resume(salvaged=not salvaged, queue=60)
    with pytest.raises(SandboxLost, match="recovered by another call"):
        await box.resume(salvaged=salvaged)
    await box.resume()
    assert (await box.exec("true")).exit_code == 0


@pytest.mark.parametrize("salvaged", [True, False])
async def test_a_resume_by_labels_hides_no_lost_salvage_from_its_own_client(box, crash, salvaged):
    """RF-4."""
    await box.update(labels={"only": box.id})
    await box.write("/f", "latest")
    crash(box)
    with pytest.raises(SandboxLost):
        await box.exec("true")
    await box._client.resume(labels={"only": box.id}, salvaged=salvaged, queue=60)
    await box.info()
    if not salvaged:
        with pytest.raises(SandboxLost, match="recovered by another call"):
            await box.resume(salvaged=True)
    await box.resume(salvaged=salvaged)
    assert (await box.exec("cat /f")).stdout == ("latest" if salvaged else "")


async def test_work_after_a_resume_by_labels_can_be_salvaged(box, crash):
    """EE-4."""
    await box.update(labels={"only": box.id})
    crash(box)
    with pytest.raises(SandboxLost):
        await box.exec("true")
    await box._client.resume(labels={"only": box.id}, queue=60)
    await box.write("/f", "later")
    crash(box)
    await box.resume(salvaged=True, queue=60)
    assert await box.read("/f") == b"later"


async def test_a_repeated_resume_reports_a_second_loss(box, crash, monkeypatch):
    """RC-4."""
    await box.write("/f", "latest")
    with monkeypatch.context() as patch:
        patch.setattr("forkyard.client.new_key", lambda: "both tries")
        crash(box)
        await box.resume(salvaged=True, queue=60)
        crash(box)
        with pytest.raises(SandboxLost):
            await box.resume(salvaged=True, queue=60)
    await box.resume(queue=60)
    assert await box.read("/f") == b"latest"


async def test_a_replay_does_not_bring_back_what_was_rolled_back(box):
    """SD-2."""
    start = await box.snapshot()
    async with await start.fork(key="k") as (child,), AsyncClient() as successor:
        await child.exec("touch /bad", key="turn")
        await child.rollback(start, key="undo")
        (again,) = await successor.snapshot(start.id).fork(key="k")
        with pytest.raises(SandboxLost):
            await again.exec("touch /bad", key="turn")


async def test_a_turn_that_is_sampled_again_has_its_own_snapshot(box):
    """SD-4."""
    start = await box.snapshot(key="turn")
    for word in "old", "new":
        first, repeat = [await box.exec(f"echo {word} >/f", key="turn", snapshot=True) for _ in range(2)]
        assert first.snapshot == repeat.snapshot
        await box.rollback(first.snapshot)
        assert await box.read("/f") == f"{word}\n".encode()
        await box.rollback(start)


async def test_a_key_with_other_input_or_variables_is_refused(box):
    """SD-8."""
    for form in bytes, lambda data: [data[:2], data[2:]]:
        key = form.__name__
        for _ in range(2):
            assert (await box.exec("cat", stdin=form(b"first"), key=key)).stdout == "first"
        for other in b"other", b"fir", b"first and more":
            with pytest.raises(AlreadyExists):
                await box.exec("cat", stdin=form(other), key=key)
    snapshot = await box.snapshot()
    async with await snapshot.fork(key="k", env={"A": "1"}):
        with pytest.raises(AlreadyExists):
            await snapshot.fork(key="k", env={"A": "2"})


@pytest.mark.parametrize("size", [7, 100, 400])
async def test_a_repeat_may_bring_its_input_in_other_pieces(box, size):
    """SD-3."""
    data = b"".join(b"%03d\n" % i for i in range(100))

    def breaking():
        yield from (data[:40], data[40:120])
        raise ConnectionError

    with pytest.raises(ConnectionError):
        await box.exec("cat", stdin=breaking(), key="k")
    await box.pause()
    result = await box.exec("cat", stdin=[data[at : at + size] for at in range(0, 400, size)], key="k")
    assert result.stdout_bytes == data


async def test_no_piece_goes_into_another_state_than_the_last(box, monkeypatch, tmp_path):
    """SD-17."""

    async def rows():
        snapshot = await box.snapshot()
        yield "lost"
        await box.rollback(snapshot)
        yield "after the gap"

    with pytest.raises(SandboxLost):
        await box.start("cat >/f", stdin=rows())

    start, call = await box.snapshot(), box._transport.call

    async def then_go_back(method, *args, **options):
        answer = await call(method, *args, **options)
        if method.startswith("Guest/Write"):
            await box.rollback(start)
        return answer

    monkeypatch.setattr(box._transport, "call", then_go_back)
    (tmp_path / "f").write_bytes(bytes(9 << 20))
    for in_pieces in lambda: box.write("/f", bytes(9 << 20)), lambda: box.upload(tmp_path, "/d"):
        with pytest.raises(SandboxLost):
            await in_pieces()


async def test_no_keyed_command_runs_again_on_salvaged_files(box, crash):
    """FS-6."""
    await box.exec("echo saved >>/f", key="saved")
    await box.pause()
    await box.exec("echo unsaved >>/f", key="unsaved")
    crash(box)
    await box.resume(salvaged=True, queue=60)
    for key in "saved", "unsaved":
        with pytest.raises(Interrupted, match="has run"):
            await box.exec(f"echo {key} >>/f", key=key)
    assert await box.read("/f") == b"saved\nunsaved\n"


@pytest.mark.filterwarnings("ignore:.*files alone")
async def test_a_fork_of_files_alone_is_salvaged_too(box, crash):
    """RK-1."""
    await box.exec("for i in $(seq 20); do sleep 1000 >/dev/null 2>&1 & done")
    async with await (await box.snapshot()).fork(processes=16, or_files_only=True) as (child,):
        await child.write("/f", "latest")
        crash(child)
        await child.resume(salvaged=True, queue=60)
        assert await child.read("/f") == b"latest"


async def test_an_iteration_misses_nothing_that_another_follower_has_read(box, monkeypatch):
    """SD-5."""
    command = await box.start("echo first; read; echo last", keep_stdin=True)
    pieces = aiter(command)
    assert (await anext(pieces)).data == b"first\n"
    await command.send("\n")
    await command.wait()

    def cut(_):
        raise Unavailable("the gateway has died")

    with monkeypatch.context() as patch:
        patch.setattr(Stream, "take", cut)
        assert [piece.data async for piece in pieces] == [b"last\n"]


@pytest.mark.filterwarnings("ignore:.*multi-threaded")
def test_a_worker_may_be_forked_while_another_thread_begins_a_call(crash, monkeypatch):
    """SD-10."""
    loop = sync._loop
    with Client() as yard:
        worker = multiprocessing.get_context("fork").Process(target=yard.images, daemon=True)

        def fork_meanwhile(pid):
            monkeypatch.undo()
            worker.start()
            return loop(pid)

        monkeypatch.setattr(sync, "_loop", fork_meanwhile)
        yard.images()
        worker.join(20)
        assert worker.exitcode == 0


async def test_a_remove_that_has_failed_does_not_land_later(box):
    """RD-9."""
    late = {"target": box._target(), "path": "/f"}
    for _ in range(2):
        with pytest.raises(NotFound, match="no such file"):
            await box._transport.call("Guest/Remove", late)
        await box.write("/f", "newer")
        await box.pause()


@pytest.mark.parametrize("undone_by", ["rollback", "loss"])
async def test_a_call_by_id_that_was_undone_does_not_land_again(box, others, crash, undone_by):
    """RD-20."""
    snapshot = await box.snapshot()
    write = {"target": others._target(), "path": "/tmp/written", "data": "bGF0ZQ=="}
    command = {"target": others._target(), "script": "touch /tmp/ran"}

    async def run():
        return [event async for event in others._transport.stream("Guest/Exec", command)]

    await others._transport.call("Guest/WriteFile", write)
    await run()
    if undone_by == "rollback":
        await box.rollback(snapshot)
    else:
        crash(box)
        await box.resume(queue=60)
    for late in others._transport.call("Guest/WriteFile", write), run():
        with contextlib.suppress(SandboxLost):
            await late
    assert (await box.exec("ls /tmp/written /tmp/ran")).stdout == ""


async def test_a_handle_that_was_pickled_while_paused_hears_of_a_loss(box, others, crash):
    """RD-12."""
    await box.write("/f", "work")
    crash(box)
    await others.resume(queue=60)
    await box.pause()
    copy = pickle.loads(pickle.dumps(box))
    await copy.resume(queue=60)
    with pytest.raises(SandboxLost):
        await copy.exec("true")
    await copy.exec("true")


async def test_a_run_takes_its_snapshot_of_an_older_sandbox_with_it(box):
    """RD-15, CY-24."""
    async with box._client.run("with a snapshot"):
        await box.snapshot()
        await box.exec("true", snapshot=True)
    assert box.id not in [snapshot.sandbox for snapshot in await box._client.snapshots()]


async def test_a_command_that_could_not_start_does_not_run_later(box):
    """RD-9."""
    late = {"target": box._target(), "script": "touch ran", "workdir": "/later"}
    for _ in range(2):
        with pytest.raises(Invalid, match="/later"):
            async for _ in box._transport.stream("Guest/Exec", late):
                pass
        await box.mkdir("/later")


async def test_reading_nothing_of_a_missing_file_fails(box):
    """CY-24."""
    with pytest.raises(NotFound):
        await box.read("/missing", length=0)
    assert await box.read("/etc/passwd", length=0) == b""


async def test_a_resume_that_fails_leaves_a_lost_sandbox_lost(box, crash):
    """RD-18."""
    await box.exec("for i in $(seq 20); do sleep 1000 >/dev/null 2>&1 & done")
    async with await box._client.create(processes=16) as small:
        await small.pause(hold=True)
        await small.resume()
        with pytest.raises(LimitExceeded):
            await small.rollback(await box.snapshot(), force=True)
        crash(small)
        with pytest.raises(LimitExceeded):
            await small.resume(queue=60)
        info = await small.info()
        assert (info.state, info.on_hold) == ("lost", False)


def test_a_client_works_in_a_second_event_loop(crash):
    """CY-24."""
    script = "import asyncio, forkyard\nyard = forkyard.AsyncClient()\nfor _ in 1, 2: asyncio.run(yard.images())"
    subprocess.run([sys.executable, "-c", script], check=True, timeout=60)


async def test_a_timeout_is_json_too(box):
    """CY-24."""
    argv = [BINARY, "exec", "--json", "--no-stdin", "--timeout", "1s", box.id, "sleep 100"]
    done = await asyncio.to_thread(subprocess.run, argv, capture_output=True, timeout=60)
    said = json.loads(done.stdout)
    assert done.returncode and said["timed_out"] and said["exit_code"]


async def test_rollbacks_by_id_overlap_but_do_not_land_late(box, others, crash):
    """EB-3, BY-5."""
    snapshot = await box.snapshot()
    *together, late = [{"target": others._target(), "snapshot": snapshot.id} for _ in range(5)]
    await asyncio.gather(*(others._transport.call("Yard/Rollback", request) for request in together))
    crash(box)
    with pytest.raises(SandboxLost):
        await others._transport.call("Yard/Rollback", late)
    await others.resume(queue=60)
    with pytest.raises(SandboxLost):
        await others._transport.call("Yard/Rollback", late)
    assert (await box.info()).generation == 6


POLLING = """
import os, select
os.set_blocking(1, False)
while True:
    select.select([], [1], [])
    os.write(1, bytes(1 << 20))
"""


def test_saves_go_on_while_a_job_polls_its_output(crash):
    """RD-11."""
    with Client() as yard, yard.create(save_every=1, queue=60) as box:
        box.start(f"python3 -c '{POLLING}' &")
        saves = set()
        until(lambda: saves.add(box.info().saved.at) or len(saves) > 5, "five saves")


async def test_a_write_that_was_answered_as_lost_does_not_land_later(box, others, crash):
    """BY-5."""
    late = {"target": others._target(), "path": "/f", "data": "bGF0ZQ=="}
    crash(box)
    with pytest.raises(SandboxLost):
        await others._transport.call("Guest/WriteFile", late)
    await box.resume(queue=60)
    await box.write("/f", "confirmed")
    with contextlib.suppress(SandboxLost):
        await others._transport.call("Guest/WriteFile", late)
    assert await box.read("/f") == b"confirmed"


async def test_a_late_try_with_an_own_key_lands_in_no_rollback(box):
    """CO-1. A new call with that key does."""
    yard, before, script = box._client, await box.snapshot(), "echo ran >>/runs"
    with held_requests(yard._transport) as held:
        await AsyncSandbox(yard, box.id).exec(script, key="step")
    await box.rollback(before)
    for request in held:
        await request.deliver()
    assert (await box.exec("cat /runs")).stdout == ""
    await AsyncSandbox(yard, box.id).exec(script, key="step")
    assert await box.read("/runs") == b"ran\n"


async def test_a_late_try_ends_no_pause(box):
    """CO-1. The call after the pause costs no extra round trip."""
    with held_requests(box._transport) as held:
        await box.mkdir("/d")
        await box.exec("true")
        await box.read("/etc/passwd")
    await box.pause()
    for request in held:
        await request.deliver()
    assert (await box.info()).state == "paused"

    await box.resume()
    await box.pause()
    with held_requests(box._transport) as sent:
        await box.exec("true")
    assert len(sent) == 1
