"""A replay waits no longer than its caller did, and survives what happens to its own process."""

import asyncio
import os
import time

import pytest

from forkyard import AsyncClient, Diverged, _recovery


# XCL-1
async def test_a_replay_waits_no_longer_than_its_caller_did(box, monkeypatch):
    waits, sleep = [], _recovery._sleep_until

    async def note(due):
        waits.append(due - time.monotonic())
        await sleep(due)

    monkeypatch.setattr(_recovery, "_sleep_until", note)
    await box.exec("true")
    began = time.monotonic()
    await asyncio.sleep(0.1)
    await box.exec("sleep 1")
    await box.exec("true")
    idle = time.monotonic() - began - 1
    await box.recover(replay=True)
    assert sum(wait for wait in waits[:-1] if wait > 0) <= idle


# XCL-2
async def test_a_handle_that_a_forked_process_has_inherited_lacks_its_proof(box):
    await box.exec("true")
    assert not box._history.losses(box.generation, _recovery.SavedState(count=0)).obstacle
    if not (child := os.fork()):
        os._exit("other handles" not in box._history.losses(box.generation, _recovery.SavedState(count=0)).obstacle)
    assert os.waitpid(child, 0)[1] == 0


# XCL-3
def test_a_replay_that_its_event_loop_has_cut_short_is_diverged(labels):
    yard = AsyncClient()

    async def cut():
        box = await yard.create("base", labels=labels)
        await box.exec("sleep 5")
        recovery = asyncio.create_task(box.recover(replay=True))
        while not box._recovery._losses and not recovery.done():
            await asyncio.sleep(0.01)
        return box

    async def again(box):
        with pytest.raises(Diverged, match="cut short"):
            await box.recover(replay=True)
        assert (await (await box.recover()).exec("echo runs")).stdout == "runs\n"
        await yard.destroy(labels=labels)

    asyncio.run(again(asyncio.run(cut())))


# XCL-5
async def test_a_hold_uses_up_none_of_a_replayed_commands_time(box, monkeypatch):
    monkeypatch.setattr(_recovery, "QUEUE", 8)
    monkeypatch.setattr(_recovery, "_SLOWEST", 0)
    await box.exec("sleep 3")
    recovery = asyncio.create_task(box.recover(replay=True, queue=8))
    while not recovery.done() and not (box._recovery._losses and await box._recovery.heir.commands()):
        await asyncio.sleep(0.01)
    await box._recovery.heir.pause(hold=True)
    await asyncio.sleep(6)
    await box._recovery.heir.resume()
    assert await recovery is box._recovery.heir
