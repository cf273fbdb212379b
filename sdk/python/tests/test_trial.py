"""Whose fault it is that a framework's own time limit has passed. Harbor's and Inspect's providers both ask a Trial."""

import asyncio
import contextlib
import os
from urllib.parse import urlsplit

import pytest
from bugs.rig import stopped
from hosts import daemon_of

from forkyard import Unavailable
from forkyard._container import IDLE, Container, Trial


class Proxy:
    """Stands before the gateway, and can hang or refuse."""

    def __init__(self):
        self.gateway, self.refuses, self.flows = urlsplit(os.environ["FORKYARD_URL"]), False, asyncio.Event()
        self.flows.set()

    async def copy(self, source, sink):
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while (data := await source.read(65536)) and not self.refuses:
                await self.flows.wait()
                sink.write(data)
                await sink.drain()

    async def serve(self, reader, writer):
        inner_reader, inner_writer = await asyncio.open_connection(self.gateway.hostname, self.gateway.port)
        await asyncio.gather(self.copy(reader, inner_writer), self.copy(inner_reader, writer))


@pytest.fixture
def proxy():
    return Proxy()


@pytest.fixture
async def trial(proxy, labels, monkeypatch):
    server = await asyncio.start_server(proxy.serve, "127.0.0.1", 0)
    with monkeypatch.context() as patch:
        patch.setenv("FORKYARD_URL", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        trial = Trial(Container(image="base", command=IDLE), labels)
    await trial.start("task", labels["test"])
    yield trial
    await trial.stop()
    server.close()


async def is_scored(trial):
    trial.note_timeout()
    try:
        async with trial.guarded():
            pass
    except Unavailable as error:
        assert "ran out of time" in str(error)
        return False
    return True


async def test_a_later_snapshot_hides_no_pause(trial):
    await trial.box.snapshot(ttl=60)
    assert await is_scored(trial)
    await trial.box.pause()
    await trial.box.resume()
    await trial.box.snapshot(ttl=60)
    assert not await is_scored(trial)


async def running(trial, script):
    task = asyncio.create_task(trial.exec(f"touch /running; {script}"))
    await trial.box.exec("until [ -e /running ]; do sleep 0.02; done")
    return task


async def cancel(task):
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


async def test_an_agent_that_uses_up_its_own_time_is_scored(trial):
    await trial.exec("while sleep 0.1; do echo busy; done &")  # its end takes two seconds
    task = await running(trial, "sleep 1000")
    await asyncio.sleep(2.5)
    await cancel(task)
    assert await is_scored(trial)


async def test_time_spent_on_a_gateway_that_is_down_is_not_scored(trial, proxy):
    proxy.refuses = True
    asyncio.get_running_loop().call_later(3, setattr, proxy, "refuses", False)
    async with trial.guarded() as box:
        await box.write("/file", "x")
    assert not await is_scored(trial)


@pytest.mark.parametrize("under_way", [False, True])
async def test_time_spent_on_a_gateway_that_hangs_is_not_scored(trial, proxy, under_way):
    task = await running(trial, "sleep 1") if under_way else asyncio.create_task(trial.exec("true"))
    proxy.flows.clear()
    await asyncio.sleep(3.5)
    proxy.flows.set()
    await task
    assert not await is_scored(trial)


@pytest.mark.parametrize("under_way", [False, True])
async def test_time_that_a_cancelled_command_has_lost_is_not_scored(cluster, trial, under_way):
    task = await running(trial, "sleep 1000") if under_way else None
    daemon = daemon_of(cluster, (await trial.box.info()).host)
    with stopped(daemon):
        task = task or asyncio.create_task(trial.exec("true"))
        await asyncio.sleep(2)
        await cancel(task)
    assert not await is_scored(trial)


async def test_time_spent_paused_is_not_scored(trial):
    await trial.box.pause()
    assert not await is_scored(trial)
