"""Commands whose callers have been cut off, or have gone on purpose."""

import asyncio
import contextlib

import pytest
from relay import Relay

from forkyard import AsyncClient, Interrupted, LimitExceeded

AWAIT_GO = "touch /began; until [ -e /go ]; do sleep 0.05; done"


class Outage(Relay):
    away = False

    def begin(self):
        self.away, self.refused = True, asyncio.Event()
        self.reset()

    async def hold_a_call_up(self):
        """Returns once a call has been failing for well over a second."""
        await self.refused.wait()
        await asyncio.sleep(1.5)

    async def serve(self, reader, writer):
        if self.away:
            self.refused.set()
            writer.transport.abort()
        else:
            await super().serve(reader, writer)


@pytest.fixture
async def outage():
    async with Outage() as relay:
        yield relay


@pytest.fixture
async def far(outage, box):
    """The same sandbox, by a way that can fail."""
    async with AsyncClient(outage.url) as client:
        yield client.sandbox(box.id)


async def await_file(box, name):
    await box.exec(f"until [ -e {name} ]; do sleep 0.05; done", timeout=50)


async def test_a_command_that_an_outage_has_starved_is_not_scored(box, outage, far):
    """RD-3."""
    cut = asyncio.Event()

    async def pieces():
        await cut.wait()
        yield "late"

    running = asyncio.ensure_future(far.exec(f"{AWAIT_GO}; read -t 1; touch /gave-up; cat", stdin=pieces()))
    await await_file(box, "/began")
    await far.exec("true")
    outage.begin()
    cut.set()
    await outage.hold_a_call_up()
    await box.write("/go", "")
    await await_file(box, "/gave-up")
    outage.away = False
    with pytest.raises(Interrupted, match="input"):
        await running


async def test_nor_is_one_from_start(box, outage, far):
    """RD-3."""
    command = await far.start(f"{AWAIT_GO}; read -t 1; touch /gave-up; cat", keep_stdin=True)
    outage.begin()
    sending = asyncio.ensure_future(command.send("late", close=True))
    await outage.hold_a_call_up()
    await box.write("/go", "")
    await await_file(box, "/gave-up")
    outage.away = False
    await sending
    with pytest.raises(Interrupted, match="input"):
        await command.wait()


async def test_output_that_an_outage_has_cost_a_first_caller_is_not_scored(box, outage, far):
    """RD-4."""
    command = await far.start("head -c 9M /dev/zero; touch /done", key="k")
    outage.begin()
    waiting = asyncio.ensure_future(command.wait())
    await outage.hold_a_call_up()
    await await_file(box, "/done")
    with pytest.raises(LimitExceeded):
        await box.command("k").wait()
    outage.away = False
    with pytest.raises(Interrupted) as raised:
        await waiting
    assert raised.value.result.exit_code == 0


async def test_a_script_keeps_its_turn_through_an_outage(box, outage, far):
    """RD-5."""
    first = asyncio.ensure_future(far.shell().run(f"{AWAIT_GO}; A=1"))
    await await_file(box, "/began")
    outage.begin()
    second = asyncio.ensure_future(box.shell().run("echo $A"))
    await asyncio.wait([second], timeout=1)
    await box.write("/go", "")
    outage.away = False
    assert ((await first).stderr, (await second).stdout) == ("", "1\n")


async def test_a_script_that_is_cancelled_as_it_starts_gives_up_its_turn(box):
    """EA-6."""

    async def cancel_after(ms):
        shell = box.shell(str(ms))
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(shell.run("sleep 999"), ms / 1000)
        await asyncio.wait_for(shell.run("true"), 50)

    await asyncio.gather(*map(cancel_after, range(1, 13)))


async def leave_after_ready(box, script):
    job = await box.start(f"echo ready; {AWAIT_GO}; {script}; touch /done")
    async with contextlib.aclosing(aiter(job)) as pieces:
        await anext(pieces)
    await asyncio.gather(*box._transport._undoing)
    await box.write("/go", "")
    return job


async def test_a_caller_that_has_cancelled_comes_back_for_all_output(box):
    """CY-12."""
    job = await leave_after_ready(box, "head -c 30M /dev/zero; touch /far; head -c 20M /dev/zero")
    await await_file(box, "/far")
    await box.exec("sleep 3")
    try:
        result = await job.wait()
    except Interrupted as waited_for_long:
        result = waited_for_long.result
    assert len(result.stdout_bytes) == len("ready\n") + (50 << 20)


@pytest.mark.parametrize(
    "mib", [12, pytest.param(50, marks=[pytest.mark.known, pytest.mark.bug("CY-12", "CommandTimeout")])]
)
async def test_a_job_runs_on_once_its_caller_has_read_enough(box, mib):
    """CY-12."""
    job = await leave_after_ready(box, f"head -c {mib}M /dev/zero")
    await await_file(box, "/done")
    if mib == 12:
        assert len((await job.wait()).stdout_bytes) == len("ready\n") + (mib << 20)
