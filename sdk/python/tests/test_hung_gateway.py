"""One gateway hangs. Its calls go to another long before a minute's silence would end them."""

import asyncio
import os

import pytest
from relay import Relay

from forkyard import AsyncClient
from forkyard._transport import Transport


@pytest.fixture(autouse=True)
def silence_ends_no_call(monkeypatch):
    monkeypatch.setattr(Transport, "silence", 3600)


@pytest.mark.parametrize("balanced", [False, True])
async def test_calls_leave_a_gateway_that_hangs(box, balanced):
    data = os.urandom(1 << 20)
    async with Relay() as one, Relay() as two, AsyncClient(one.url if balanced else f"{one.url},{two.url}") as yard:
        handle, started = yard.sandbox(box.id), asyncio.Semaphore(0)
        await one.until_multiplexed(handle)
        script = "echo ran >>/count; echo before; until [ -e /go ]; do sleep 0.1; done; echo after"
        commands = asyncio.gather(*(handle.exec(script, on_stdout=lambda _: started.release()) for _ in range(4)))
        for _ in range(4):
            await started.acquire()
        one.flows.clear()
        if balanced:
            one.admit()
        await box.write("/go", "")
        await asyncio.gather(*(handle.write(f"/{i}", data) for i in range(2)), handle.info(), handle.info())
        assert [result.stdout for result in await commands] == ["before\nafter\n"] * 4
    assert await box.read("/count") == b"ran\n" * 4
    assert await box.read("/0") == await box.read("/1") == data


async def test_a_gateway_that_has_never_answered_is_left_and_then_taken_back(box):
    async with Relay() as one, Relay() as two, AsyncClient(f"{one.url},{two.url}") as yard:
        for hung, sound in (one, two), (two, one):
            hung.flows.clear()
            sound.flows.set()
            for _ in range(3):
                assert (await yard.sandbox(box.id).exec("echo hello")).stdout == "hello\n"
