"""The account of lost time in results, the bound on it, and grading in a clean fork."""

import asyncio
import contextlib
import math
import pickle
from datetime import timedelta

import pytest
from preemption import TIMED, preempting
from relay import Relay

from forkyard import AsyncClient, Client, CommandTimeout, Incompatible, Interrupted, Invalid, LossBound
from forkyard._transport import _Try

WAIT = "touch /began; until [ -e /go ]; do sleep 0.05; done"
#: No busy machine takes this long from a command.
AMPLE = 600


async def until_begun(box):
    await box.exec("until [ -e /began ]; do sleep 0.05; done")


async def iterate(box, script, **options):
    command = await box.start(script, **options)
    async for _ in command:
        pass
    return await command.wait()


async def attach(box, script, **options):
    return await box.command((await box.start(script, **options)).id).wait()


WAYS = {
    "exec": lambda box, script, **options: box.exec(script, **options),
    "shell": lambda box, script, **options: box.shell().run(script, **options),
    "stream": iterate,
    "attach": attach,
}


@pytest.mark.parametrize("way", WAYS)
async def test_a_pause_is_reported_and_interrupts_only_past_a_bound(yard, labels, way):
    async def across_a_pause(max_lost):
        box = await yard.create(labels=labels)
        running = asyncio.ensure_future(WAYS[way](box, f"{WAIT}; echo done; exit 3", max_lost=max_lost))
        await until_begun(box)
        await box.pause(hold=True)
        await asyncio.sleep(0.5)
        await box.resume()
        await box.write("/go", "")
        return await running

    *results, error = await asyncio.gather(*map(across_a_pause, (None, AMPLE, 0.4)), return_exceptions=True)
    assert isinstance(error, Interrupted) and error.stalled_by.since_start >= 0.5
    for result in *results, error.result:
        lost = pickle.loads(pickle.dumps(result)).stalled_by
        assert (result.exit_code, result.stdout, lost.connection_cut) == (3, "done\n", False)
        assert lost.total >= lost.since_start >= lost["pause"] >= 0.5
        assert set(lost) <= {"fence", "store", "host", "cpu", "queue", "pause", "own"}


async def test_an_earlier_pause_is_in_the_total_and_not_bounded(box):
    await box.exec("sleep 1h &>/dev/null &")
    await box.pause(hold=True)
    await asyncio.sleep(2)
    await box.resume()
    lost = (await box.exec("true", max_lost=AMPLE)).stalled_by
    assert lost.total - lost.since_start > 1.9


async def test_a_cut_connection_is_reported_once(box):
    serve = (
        "import socket, time; s = socket.create_server(('', 8000)); print(flush=True); c = s.accept()[0]; c.send(b'!')"
    )
    server = await box.start(["python3", "-c", f"{serve}; time.sleep(999)"])
    async with contextlib.aclosing(aiter(server)) as output:
        await anext(output)
    async with await box.forward(8000) as forward:
        reader, writer = await asyncio.open_connection("127.0.0.1", forward.port)
        await reader.readexactly(1)
        await box.pause()
        writer.close()
    cuts = []
    for _ in range(2):
        try:
            cuts.append((await box.exec("true")).stalled_by.connection_cut)
        except Interrupted as error:
            cuts.append(error.stalled_by.connection_cut)
    assert cuts == [True, False]


@pytest.mark.parametrize("event", ["fork", "rollback"])
async def test_a_running_command_keeps_its_bound_in_a_snapshot(box, event):
    commands = [await box.start(WAIT, max_lost=bound) for bound in (AMPLE, 0.2)]
    await until_begun(box)
    async with await box.snapshot() as snapshot:
        await asyncio.sleep(0.3)  # its wall clock will jump by this much
        if event == "fork":
            (box,) = await snapshot.fork()
        else:
            await box.rollback(snapshot)
    await box.write("/go", "")
    assert (await box.command(commands[0].id).wait()).exit_code == 0
    with pytest.raises(Interrupted):
        await box.command(commands[1].id).wait()


async def test_a_parked_sandbox_takes_a_bound(box):
    await box.exec("sleep 1h &>/dev/null &")
    await box.park()
    assert (await box.exec("pidof -q sleep", max_lost=AMPLE)).exit_code == 0


async def test_a_timeout_within_the_bound_is_the_commands_own(box):
    with pytest.raises(CommandTimeout):
        await box.exec("sleep 1h", timeout=0.1, max_lost=AMPLE)


async def test_a_bad_bound_runs_nothing(box):
    for bad in -1, math.nan, math.inf, "1", True, timedelta(1), (1, 0.1), LossBound(1, 10), LossBound(1, math.nan):
        for way in WAYS.values():
            with pytest.raises(Invalid, match="max_lost"):
                await way(box, "touch /ran", max_lost=bad)
    assert (await box.exec("test -e /ran", max_lost=1e300)).exit_code == 1


@pytest.mark.parametrize("way", WAYS)
async def test_a_bound_that_an_old_gateway_drops_is_an_error(box, way):
    """A gateway of 0.2.0 discards the fields that it does not know. These are renamed so that ours does."""
    async with (
        Relay(rewrite=lambda data: data.replace(b'"maxLost', b'"unknown')) as relay,
        AsyncClient(relay.url) as old,
    ):
        with pytest.raises(Incompatible, match="max_lost"):
            await WAYS[way](old.sandbox(box.id), "true", max_lost=AMPLE)


@pytest.mark.parametrize("ends", ["after the report", "before the report"])
async def test_input_that_is_held_on_its_way_is_lost_time(box, ends):
    """CW-5. The command gets its input late, and goes on."""
    script = "read line" if ends == "before the report" else f"read line; {WAIT}"
    async with Relay() as relay, AsyncClient(relay.url) as slow:
        command = await slow.sandbox(box.id).start(script, keep_stdin=True, max_lost=0.5)
        waiting = asyncio.ensure_future(command.wait())
        relay.flows.clear()
        sending = asyncio.ensure_future(command.send("late\n"))
        await asyncio.sleep(0.9)
        relay.flows.set()
        await sending
        await box.write("/go", "")
        with pytest.raises(Interrupted) as caught:
            await waiting
    assert caught.value.stalled_by["host"] > 0.5


@pytest.fixture
async def task(box, yard, labels):
    """A snapshot of `box`. Its test must leave nothing else."""
    async with await box.snapshot() as snapshot:
        yield snapshot
        await asyncio.gather(*yard._transport._undoing)
        assert [info.id for info in await yard.sandboxes(labels=labels)] == [box.id]
        left = [info.id for info in await yard.snapshots(labels=labels) if "forkyard.graft" not in info.labels]
        assert left == [snapshot.id]


async def test_a_grade_is_repeated_in_a_clean_fork(task, box, labels):
    await box.exec("mkdir /repo; echo work >/repo/answer; touch /cheat")
    with preempting(1, labels) as graders:
        result = await task.grade(f"cat /repo/answer -; ! ls /cheat && {TIMED}", files={"/repo": box}, stdin="input")
    assert (result.exit_code, result.stdout) == (0, "work\ninput") and len(graders) >= 2, (result, graders)


async def test_a_grade_gives_up_after_its_attempts(task, labels):
    with preempting(9, labels) as graders, pytest.raises(Interrupted):
        await task.grade(TIMED, attempts=2)
    assert len(graders) == 2


@pytest.mark.filterwarnings("ignore:.*cut short")
@pytest.mark.parametrize("leftover", ["true | sleep 1h &", "exec > >(cat; sleep 1h);"])
async def test_what_a_solution_leaves_running_voids_no_grade(task, leftover):
    """CL-3, USR-4 and SDK-1."""
    result = await task.grade(f"{leftover} echo wrong; exit 1", attempts=1, max_lost=AMPLE)
    assert (result.exit_code, result.stdout, result.output_cut) == (1, "wrong\n", True)
    assert "may be cut short" in result.hint


async def test_a_graders_own_failure_is_final(task):
    assert (await task.grade("exit 3", max_lost=AMPLE)).exit_code == 3
    with pytest.raises(CommandTimeout):
        await task.grade("sleep 1h", timeout=0.1, max_lost=AMPLE)
    for bad in {"attempts": 0}, {"attempts": 1.5}, {"max_lost": None}, {"stdin": iter([b""])}, {"timeout": 0}:
        with pytest.raises(Invalid):
            await task.grade("true", **bad)


@pytest.mark.parametrize("call", ["Yard/TakeSnapshot", "Yard/Fork", "Yard/Destroy", "Yard/DeleteSnapshot"])
@pytest.mark.parametrize("moment", ["before", "after"])
async def test_a_cancelled_grade_leaves_nothing(task, box, monkeypatch, call, moment):
    """It is cancelled just before that call is sent, or just before the answer is read."""
    post = _Try.post

    async def cancelling(attempt, method, *rest):
        if method == call and moment == "before":
            grading.cancel()
        response = await post(attempt, method, *rest)
        if method == call:
            grading.cancel()
            await asyncio.sleep(0)
        return response

    monkeypatch.setattr(_Try, "post", cancelling)
    grading = asyncio.ensure_future(task.grade("true", mounts={"/m": (box, "/etc")}, max_lost=AMPLE))
    await asyncio.wait([grading])
    assert grading.cancelled()


async def test_a_grade_that_is_cancelled_in_its_command_leaves_nothing(task, yard, labels):
    loop = asyncio.get_running_loop()
    grading = asyncio.ensure_future(task.grade(f"{TIMED}; sleep 1h", max_lost=AMPLE))
    with preempting(1, labels, fault=lambda _: loop.call_soon_threadsafe(grading.cancel)):
        await asyncio.wait([grading])
    assert grading.cancelled()


def test_a_grade_without_await(labels):
    with Client() as yard, yard.create(labels=labels) as box, box.snapshot() as task:
        box.write("/repo/answer", "work")
        assert task.grade("cat /repo/answer", files={"/repo": box}, max_lost=AMPLE).stdout == "work"
