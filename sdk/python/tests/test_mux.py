"""Calls share one connection with the gateway."""

import asyncio
import contextlib
import os
import ssl
import subprocess
import sys

import aiohttp
import pytest
from relay import Relay

from forkyard import AsyncClient


@pytest.mark.parametrize("tls", [False, True])
async def test_many_calls_share_a_connection_and_outlive_it(cluster, box, tls):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(cluster / "keys/cert.pem", cluster / "keys/key.pem")
    async with Relay(context if tls else None) as relay, AsyncClient(relay.url, ca=f"{cluster}/keys/ca.pem") as yard:
        handle, started = yard.sandbox(box.id), asyncio.Semaphore(0)
        await handle.exec("mkfifo /go")
        await relay.until_multiplexed(handle)
        posts, script = relay.posts, "exec 3<>/go; echo ran >>/count; echo $N; read <&3; seq $N"
        commands = asyncio.gather(
            *(handle.exec(script, env={"N": str(n)}, on_stdout=lambda _: started.release()) for n in range(40))
        )
        for _ in range(40):
            await started.acquire()
        relay.reset()
        assert {info.name for info in await asyncio.gather(*(handle.stat("/go") for _ in range(200)))} == {"go"}
        await handle.exec("yes '' | head -40 >/go")
        for n, result in enumerate(await commands):
            assert result.stdout.split() == [str(i) for i in (n, *range(1, n + 1))]
        assert relay.posts == posts
    assert await box.read("/count") == b"ran\n" * 40


async def test_a_call_that_is_not_read_holds_up_no_other(box):
    data = os.urandom(12 << 20)
    async with Relay() as relay, AsyncClient(relay.url) as yard:
        await relay.until_multiplexed(handle := yard.sandbox(box.id))
        await handle.write("/data", data)
        async with contextlib.aclosing(handle._read_pieces("/data")) as pieces:
            first = await anext(pieces)
            assert await handle.read("/data") == data
            assert first + b"".join([piece async for piece in pieces]) == data


@pytest.mark.parametrize("proxy", ["refuses", "says nothing"])
async def test_calls_go_on_behind_a_proxy_that_passes_no_websockets(box, proxy):
    asked = []

    def rewrite(data):
        if not data.startswith(b"GET /mux"):
            return data
        asked.append(data)
        return data.replace(b"Upgrade: ", b"Dropped: ") if proxy == "refuses" else b""

    async with Relay(rewrite=rewrite) as relay, AsyncClient(relay.url, patience=0) as yard:
        for n in range(20):
            assert (await yard.sandbox(box.id).exec(f"echo {n}")).stdout == f"{n}\n"
    assert asked and relay.posts == 21  # the first call is sent again with a ticket


async def test_the_connection_needs_a_key():
    async with aiohttp.ClientSession(headers={"X-API-Key": "wrong"}) as session:
        with pytest.raises(aiohttp.WSServerHandshakeError, match="401"):
            await session.ws_connect(os.environ["FORKYARD_URL"] + "/mux")


FORKS = """
import os, sys, forkyard
box = forkyard.Client().sandbox(sys.argv[1])
def work(who):
    for n in range(20):
        assert box.exec(f"echo -n {who} {n}").stdout == f"{who} {n}"
work("before")
if os.fork() == 0:
    work("child")
    sys.exit()
work("parent")
assert os.wait()[1] == 0
work("after")
"""


async def test_a_forked_process_leaves_its_parents_connection_alone(box):
    done = subprocess.run([sys.executable, "-c", FORKS, box.id], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")


async def test_calls_that_wait_hold_a_bounded_part_of_the_connection(box, monkeypatch):
    monkeypatch.setattr("forkyard._mux._MAX_HELD", 100_000)
    async with Relay() as relay, AsyncClient(relay.url) as other:
        await relay.until_multiplexed(handle := other.sandbox(box.id))
        for _ in range(2):
            posts = relay.posts
            await asyncio.gather(*(handle.write(f"/file{n}", bytes([n]) * 21_000) for n in range(6)))
            assert relay.posts == posts + 2
    assert [await box.read(f"/file{n}") for n in range(6)] == [bytes([n]) * 21_000 for n in range(6)]


async def test_a_burst_after_the_first_answer_waits_for_the_connection(box, monkeypatch):
    monkeypatch.setattr("forkyard._gateway._TICK", 60)
    async with Relay() as relay, AsyncClient(relay.url) as yard:
        await (handle := yard.sandbox(box.id)).stat("/")
        await asyncio.gather(*(handle.stat("/") for _ in range(200)))
        assert relay.posts <= 2 + 16  # the first call is sent again with a ticket
