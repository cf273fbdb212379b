"""A caller that leaves a harmed job without reading the host's answer has been told nothing."""

import asyncio
import contextlib

import e2b
import pytest
from test_interrupted import stall

BUSY = "touch /started; while :; do sleep 0.05; done"


@pytest.mark.parametrize("leaves", ["nobody", "a disconnect", "a cancel"])
async def test_a_wait_for_a_harmed_job_that_its_caller_has_left_is_no_timeout(cluster, yard, leaves):
    """CLI-1."""
    async with await e2b.AsyncSandbox.create() as theirs:
        box = yard.sandbox(theirs.sandbox_id)
        job = await theirs.commands.run(BUSY, user="root", background=True, timeout=0)
        await stall(cluster, box)
        await asyncio.sleep(1)  # for the host to mark the job
        if leaves == "a disconnect":
            await job.disconnect()
        elif leaves == "a cancel":
            (running,) = await box.commands()
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(box.command(running.command).wait(), 1)
        await asyncio.sleep(1)  # for the leave to arrive
        with pytest.raises(e2b.SandboxException) as caught:
            await theirs.commands.run("sleep 99", timeout=4)
        assert not isinstance(caught.value, e2b.TimeoutException)
        await job.disconnect()
