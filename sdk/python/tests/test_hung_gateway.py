"""One gateway hangs. Its calls go to another long before a minute's silence would end them."""

import asyncio
import contextlib
import os
from urllib.parse import urlsplit

import pytest

from forkyard import AsyncClient
from forkyard._transport import Transport


class Relay:
    """Stands before the gateway, and can hold its bytes."""

    def __init__(self):
        self.gateway, self.connections = urlsplit(os.environ["FORKYARD_URL"]), []
        self.flows = asyncio.Event()
        self.flows.set()

    async def copy(self, source, sink, flows):
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while data := await source.read(65536):
                await flows.wait()
                sink.write(data)
                await sink.drain()

    async def serve(self, reader, writer):
        self.connections.append(flows := self.flows)
        inner_reader, inner_writer = await asyncio.open_connection(self.gateway.hostname, self.gateway.port)
        await asyncio.gather(self.copy(reader, inner_writer, flows), self.copy(inner_reader, writer, flows))

    async def __aenter__(self):
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        self.url = f"http://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self.server.close()
        for flows in self.connections:
            flows.set()


@pytest.fixture(autouse=True)
def silence_ends_no_call(monkeypatch):
    monkeypatch.setattr(Transport, "silence", 3600)


async def test_calls_leave_a_gateway_that_hangs(box):
    data = os.urandom(1 << 20)
    async with Relay() as one, Relay() as two, AsyncClient(f"{one.url},{two.url}") as yard:
        handle, started = yard.sandbox(box.id), asyncio.Semaphore(0)
        for _ in range(20):
            await handle.exec("true")
        script = "echo ran >>/count; echo before; until [ -e /go ]; do sleep 0.1; done; echo after"
        commands = asyncio.gather(*(handle.exec(script, on_stdout=lambda _: started.release()) for _ in range(4)))
        for _ in range(4):
            await started.acquire()
        one.flows.clear()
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
