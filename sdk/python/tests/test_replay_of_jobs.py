"""A replay keeps a caller's calls and its background jobs in their order."""

import asyncio

import pytest

from forkyard import AsyncClient, NotFound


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
