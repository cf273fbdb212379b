"""A replay keeps a caller's calls and its background jobs in their order."""

import asyncio
import contextlib

import pytest

from forkyard import AsyncClient, NotFound


async def sleep_for_the_job(box):
    """Its handle sees nothing of the job."""
    await asyncio.sleep(6)
    async with AsyncClient() as other:
        while "log" not in [entry.name for entry in await other.sandbox(box.id).listdir("/")]:
            await asyncio.sleep(1)


# CF-3
@pytest.mark.parametrize("then", ["an answered call", "a call after the recovery"])
async def test_a_replay_waits_for_a_job_that_its_caller_had_slept_for(box, then):
    await box.exec("(sleep 2; printf a >>/log) >&- 2>&- &")
    await sleep_for_the_job(box)
    if then == "an answered call":
        await box.exec("printf b >>/log")
    heir = await box.recover(replay=True)
    if then != "an answered call":
        await heir.exec("printf b >>/log")
    assert await heir.read("/log") == b"ab"


@pytest.mark.parametrize(
    "whose",
    [
        "its own",
        "a command's",
        pytest.param("another's", marks=[pytest.mark.known, pytest.mark.bug("CF-3", "its log: ba")]),
    ],
)
async def test_a_replay_waits_for_a_job_that_the_save_has_caught(box, whose):
    await box.exec("(sleep 3; printf a >>/log) >&- 2>&- &", snapshot=whose == "a command's")  # VCL-7
    async with AsyncClient() as other:
        if whose != "a command's":
            await (box if whose == "its own" else other.sandbox(box.id)).snapshot()
    await sleep_for_the_job(box)
    await box.exec("printf b >>/log")
    heir = await box.recover(replay=True)
    log = (await heir.exec("until grep -q a /log; do sleep 0.05; done; cat /log")).stdout
    assert log == "ab", f"its log: {log}"


# VCL-6
async def test_a_replay_repeats_no_wait_from_before_a_rollback(box):
    await box.exec("while sleep 0.1; do :; done >&- 2>&- &")
    snapshot = await box.snapshot()
    box._history._changed_at -= 600
    await box.rollback(snapshot)
    await box.exec("true")
    await asyncio.wait_for(box.recover(replay=True, queue=600), 30)


# VCL-2
async def test_a_replay_gives_no_time_to_a_job_that_may_have_had_none(yard, labels):
    box = await yard.create("base", labels=labels, still_between_calls=True)
    await box.exec("while sleep 0.1; do :; done >&- 2>&- &")
    await box.exec("true")
    box._history._calls[-1].gap = 600
    await asyncio.wait_for(box.recover(replay=True, queue=600), 60)


async def test_a_replay_does_not_wait_for_an_idle_server(box):
    await box.exec("sleep 9999 >&- 2>&- &")
    await box.exec("true")
    box._history._calls[-1].gap = 600
    await asyncio.wait_for(box.recover(replay=True, queue=600), 120)


# LR-4
@pytest.mark.parametrize("save", ["a pause", "a snapshot with a key", "another client's"])
async def test_a_replay_does_not_wait_for_an_answer_from_before_the_save(box, save):
    await box.exec("mkfifo /go; (read </go; touch /done) >&- 2>&- &")
    with pytest.raises(NotFound):
        await box.stat("/done")
    async with AsyncClient() as other:
        await other.sandbox(box.id).exec("echo >/go; until [ -e /done ]; do sleep 0.01; done")
        await box.stat("/done")
        if save == "a pause":
            await box.pause()
        elif save == "a snapshot with a key":
            await box.snapshot(key="once")
        else:
            await other.sandbox(box.id).snapshot()
    await box.write("/later", "kept")
    # Only another's save takes the replay its `queue`.
    heir = await asyncio.wait_for(box.recover(replay=True, queue=5 if save == "another client's" else 600), 120)
    assert await heir.read("/later") == b"kept"


@pytest.mark.known
@pytest.mark.bug("VCL-1", "the upload looks older")
async def test_a_replay_keeps_an_upload_newer_than_what_was_built_before_it(box, tmp_path):
    await box.exec("touch /built")
    await asyncio.sleep(0.1)
    (tmp_path / "source").touch()
    await box.upload(tmp_path / "source", "/source")
    heir = await box.recover(replay=True)
    assert (await heir.exec("[ /source -nt /built ]")).exit_code == 0, "the upload looks older"


# UCN-2
@pytest.mark.parametrize("seen", ["output", "a file"])
async def test_a_hold_uses_up_none_of_a_replays_wait(box, seen):
    """Only in the replay does the job wait, for a file that comes after the hold."""
    job = f"until [ $(domainname) = {box.id} -o -e /go ]; do sleep 0.05; done; touch /ready; echo ready; sleep 9999"
    command = await box.start(job)
    async with AsyncClient() as other:
        reader = command if seen == "output" else other.sandbox(box.id).command(command.id)
        async with contextlib.aclosing(aiter(reader)) as pieces:
            await anext(pieces)
    if seen == "a file":
        await box.stat("/ready")
    recovery = asyncio.create_task(box.recover(replay=True, queue=6))
    while not recovery.done() and not (box._recovery._losses and await box._recovery.heir.commands()):
        await asyncio.sleep(0.01)
    async with AsyncClient() as other:
        heir = other.sandbox(box._recovery.heir.id)
        await heir.pause(hold=True)
        await asyncio.sleep(10)
        await heir.resume()
        await heir.write("/go", "")
    assert await recovery is box._recovery.heir
