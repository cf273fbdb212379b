"""What the client makes of a gateway, or a proxy, that misbehaves."""

import asyncio
import contextlib

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from forkyard import AsyncClient, Unavailable
from forkyard._transport import Transport


@contextlib.asynccontextmanager
async def client_of(handler, **options):
    async with (
        RawTestServer(handler) as server,
        AsyncClient(str(server.make_url("")), "key", patience=0, **options) as yard,
    ):
        yield yard


async def test_a_proxys_404_is_an_outage():
    async def proxy(request):
        return web.Response(status=404, text="no backend")

    async with client_of(proxy) as yard:
        with pytest.raises(Unavailable, match="404"):
            await yard.sandbox("sb-1").exec("true")


@pytest.mark.parametrize("hangs", [True, False])
async def test_a_very_slow_call_lasts_as_long_as_its_gateway_answers_others(monkeypatch, hangs):
    monkeypatch.setattr(Transport, "silence", 1.0)
    asked, enough = [], asyncio.Event()

    async def gateway(request):
        if request.path == "/healthz" and not hangs:
            asked.append(request)
            if len(asked) == 8:  # twice the silence
                enough.set()
        else:
            await enough.wait()
        return web.json_response({})

    async with client_of(gateway) as yard:
        with pytest.raises(Unavailable) if hangs else contextlib.nullcontext():
            await asyncio.wait_for(yard.gc(), 30)
        enough.set()


@pytest.mark.parametrize("way_out", ["resume", "destroy"])
@pytest.mark.parametrize("method", ["MakeDir", "Signal", "Input"])
async def test_calls_that_wait_for_a_resume_do_not_keep_it_from_being_sent(method, way_out):
    waiting, resumed = asyncio.Event(), asyncio.Event()

    async def gateway(request):
        if "Yard/" in request.path:
            resumed.set()
            return web.Response(body=b"\x02\0\0\0\x02{}")
        waiting.set()
        await resumed.wait()
        return web.json_response({})

    async with client_of(gateway, max_connections=1) as yard:
        held = asyncio.gather(*(yard.sandbox("sb-1")._call(f"Guest/{method}") for _ in range(8)))
        await waiting.wait()
        await asyncio.wait_for(asyncio.gather(held, getattr(yard, way_out)(["sb-1"])), 30)
