"""Clients and pickled handles whose event loops end, as with one `asyncio.run` for each task."""

import asyncio
import contextlib
import gc
import json
import os
import pickle
import time

import pytest

from forkyard import AsyncClient, Client


@pytest.fixture
def sandbox(labels):
    with Client() as yard:
        yield yard.create(labels=labels)
        yard.destroy(labels=labels, snapshots=True)


@pytest.fixture(params=["pickled", "of an open client"])
def client(request):
    client = AsyncClient()
    return pickle.loads(pickle.dumps(client)) if request.param == "pickled" else client


def run_and_close(work):
    """It ends the loop without what `asyncio.run` does first."""
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        loop.run_until_complete(work)


# SDK-6
@pytest.mark.parametrize("run", [asyncio.run, run_and_close])
@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_loop_that_has_ended_keeps_no_connection(sandbox, client, run):
    box, held = client.sandbox(sandbox.id), []

    async def step():
        await asyncio.gather(*(box.write(f"/{n}", bytes(40_000)) for n in range(20)))

    for _ in range(6):
        run(step())
        gc.collect()
        held.append(len(os.listdir("/proc/self/fd")))
    assert held[-1] < held[0] + 20, held
    asyncio.run(client.close())
    gc.collect()


# SDK-2
def test_a_caller_that_gives_up_as_its_loop_ends_gives_up_its_turn(sandbox, client):
    async def give_up():
        begun = asyncio.Event()
        script = client.sandbox(sandbox.id).shell().run("echo; sleep 300", on_stdout=lambda _: begun.set())
        running = asyncio.create_task(script)
        await begun.wait()
        running.cancel()

    asyncio.run(give_up())
    began = time.monotonic()
    sandbox.shell().run("true")
    assert time.monotonic() - began < 45  # a caller that is cut off keeps its turn for a minute


# SDK-5
def test_a_fork_that_is_given_up_as_its_loop_ends_is_undone(sandbox, client, labels, monkeypatch):
    snapshot, loads = sandbox.snapshot(), json.loads

    async def give_up():
        def cancel_at_answer(text):
            if "sandboxes" in (answer := loads(text)):
                raise asyncio.CancelledError
            return answer

        with monkeypatch.context() as patch, pytest.raises(asyncio.CancelledError):
            patch.setattr("json.loads", cancel_at_answer)
            await client.snapshot(snapshot.id).fork(2)

    asyncio.run(give_up())
    assert [info.id for info in sandbox._client.sandboxes(labels=labels)] == [sandbox.id]
