"""The client under cut connections, a silent gateway and a dead host."""

import asyncio
import contextlib
import os
import signal
import tarfile
from urllib.parse import urlsplit

import pytest
from aiohttp import test_utils, web

import forkyard
from forkyard import AsyncClient


@contextlib.asynccontextmanager
async def cutting_proxy(budgets):
    """Yields a URL of the gateway on which each connection is cut after its budget of answer bytes."""
    gateway, budgets = urlsplit(os.environ["FORKYARD_URL"]), iter(budgets)

    async def copy(source, sink, budget):
        with contextlib.suppress(OSError):
            while data := await source.read(65536):
                sink.write(data[:budget])
                await sink.drain()
                if (budget := budget - len(data)) < 0:
                    break
        sink.close()

    async def serve(reader, writer):
        inner_reader, inner_writer = await asyncio.open_connection(gateway.hostname, gateway.port)
        await asyncio.gather(copy(reader, inner_writer, 1 << 60), copy(inner_reader, writer, next(budgets, 1 << 60)))

    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    server.close()


async def test_cut_stream_runs_once_and_loses_nothing(box):
    async with cutting_proxy([0, 300, 100_000, 500_000, 300_000]) as url, AsyncClient(url) as flaky:
        result = await flaky.sandbox(box.id).exec("echo ran >>/count; seq 200000; seq 3 >&2")
    assert result.stdout == "".join(f"{i}\n" for i in range(1, 200001)) and result.stderr == "1\n2\n3\n"
    assert await box.read("/count") == b"ran\n"


async def test_an_upload_to_a_port_that_is_cut_does_not_look_whole(box):
    server = "import socket; s = socket.create_server(('', 8000)); print(flush=True); c = s.accept()[0]\n"
    server += "c.send(c.recv(4)); c.recv(1)"
    command = await box.start(["python3", "-c", server])
    await anext(aiter(command))
    async with await box._transport.websocket(f"/dial/{box.id}/8000") as socket:
        await socket.receive()
        await socket.send_bytes(b"half")
        assert (await socket.receive()).data == b"half"
        socket._writer.transport.abort()
    assert "ConnectionResetError" in (await command.wait()).stderr


async def test_cut_import_is_made_again(yard, tmp_path):
    with tarfile.open(tmp_path / "root.tar", "w") as archive:
        archive.addfile(tarfile.TarInfo("file"))
    async with cutting_proxy([0]) as url, AsyncClient(url) as flaky:
        await yard.delete_image((await flaky.import_image("cut", tmp_path / "root.tar")).name)


async def test_cut_read_carries_on(box):
    data = os.urandom(5 << 20)
    await box.write("/data", data)
    async with cutting_proxy([2 << 20, 0, 3 << 20]) as url, AsyncClient(url) as flaky:
        assert await flaky.sandbox(box.id).read("/data") == data


async def test_lost_answer_forks_once(yard, box, labels):
    async with await box.snapshot() as snap, cutting_proxy([0, 0]) as url, AsyncClient(url) as flaky:
        assert len(await flaky.snapshot(snap.id).fork(3)) == 3
    assert len(await yard.sandboxes(labels=labels)) == 4


async def test_fork_that_is_given_up_leaves_nothing(yard, box, labels):
    async with await box.snapshot() as snap, cutting_proxy([0]) as url, AsyncClient(url, patience=0) as flaky:
        with pytest.raises(forkyard.Unavailable):
            await flaky.snapshot(snap.id).fork(3)
    assert len(await yard.sandboxes(labels=labels)) == 1


async def test_call_that_may_have_happened_is_not_refused():
    def failure(kind):
        details = [{"type": "forkyard.v1.Failure", "debug": {"kind": kind}}]
        return web.json_response({"code": "unknown", "details": details}, status=500)

    answers = [failure("REFUSED"), failure("UNAVAILABLE"), failure("REFUSED"), web.json_response({})]

    async def answer(_):
        return answers.pop(0)

    async with test_utils.RawTestServer(answer) as gateway, AsyncClient(str(gateway.make_url(""))) as client:
        with pytest.raises(forkyard.Refused):
            await client.sandbox("a").move("/from", "/to")
        await client.sandbox("a").move("/from", "/to")
    assert not answers


async def test_gateway_without_etcd_is_passed_over(monkeypatch):
    monkeypatch.setattr("forkyard._transport._SHUN_SECONDS", 3600)
    refusals = []

    async def refuse(request):
        refusals.append(request)
        return web.json_response({"code": "unavailable"}, status=503, headers={"Retry-After": "3600"})

    async def answer(_):
        return web.json_response({})

    async with (
        test_utils.RawTestServer(refuse) as cut_off,
        test_utils.RawTestServer(answer) as sound,
        AsyncClient(f"{cut_off.make_url('')},{sound.make_url('')}") as client,
    ):
        for _ in range(10):
            await client.sandbox("a").move("/from", "/to")
    assert len(refusals) == 1


async def test_silent_gateway_is_left(box):
    silent = await asyncio.start_server(lambda reader, _: reader.read(), "127.0.0.1", 0)
    urls = f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]},http://127.0.0.1:1,{os.environ['FORKYARD_URL']}"
    async with AsyncClient(urls) as client:
        client._transport.silence = 0.5
        for _ in range(3):
            assert (await client.sandbox(box.id).exec("sleep 0.7; echo done")).stdout == "done\n"
    silent.close()


async def test_command_waits_out_a_pause(box):
    started = asyncio.Event()
    script = "echo before; until [ -e /go ]; do sleep 0.05; done; echo after"
    call = asyncio.create_task(box.exec(script, on_stdout=lambda _: started.set()))
    await started.wait()
    await box.pause()
    await box.write("/go", "")
    assert (await call).stdout == "before\nafter\n"


async def test_loss_is_explicit(cluster, yard, box, labels):
    await box.write("/state", "saved")
    snap = await box.snapshot()
    await box.write("/state", "unsaved")
    os.kill(int((cluster / f"{box.host}.pid").read_text()), signal.SIGKILL)
    with pytest.raises(forkyard.SandboxLost):
        await box.exec("sleep 60")
    with pytest.raises(forkyard.SandboxLost) as caught:
        await box.read("/state")
    assert caught.value.saved.snapshot == snap.id
    await yard.resume(labels=labels)
    assert await box.read("/state") == b"saved" and box.generation == 2
    while sum(host.state == "live" for host in (await yard.status(quick=True)).hosts) < 2:
        await asyncio.sleep(0.2)


async def test_calls_wait_for_a_hold_to_end(box):
    await box.pause(hold=True)
    call = asyncio.create_task(box.exec("echo awake"))
    await asyncio.sleep(1)
    info = await box.info()
    assert (info.state, info.on_hold, call.done()) == ("paused", True, False)
    await box.resume()
    assert (await call).stdout == "awake\n"
