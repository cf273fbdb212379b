import asyncio
import hashlib
import inspect
import os
import signal
import socket
import stat
import tarfile
from concurrent.futures import ThreadPoolExecutor

import pytest

import forkyard
from forkyard import AsyncClient, Client


async def test_exec(box):
    result = await box.exec("cat; echo $A $PWD $(id -u) >&2; exit 3", stdin=b"\xff in", env={"A": "a"}, cwd="/etc")
    assert (result.exit_code, result.stdout_bytes, result.stderr) == (3, b"\xff in", "a /etc 0\n")
    assert (await box.exec(["echo", "$HOME", "a b"])).stdout == "$HOME a b\n"
    assert (await box.exec("whoami", user="user")).stdout == "user\n"

    pieces = []
    await box.exec(r"printf '\xc3'; sleep 0.1; printf '\xa9'", on_stdout=pieces.append)
    assert pieces == ["é"]

    with pytest.raises(forkyard.CommandTimeout) as caught:
        await box.exec("echo so far; sleep 600", timeout=2)
    assert caught.value.stdout == "so far\n"


async def test_background_command_carries_on_in_forks(box):
    adder = await box.start("read a; echo got $a; read b; echo $((a + b))", keep_stdin=True)
    await adder.send("40\n")
    assert (await anext(aiter(adder))).data == b"got 40\n"
    assert [command.pid for command in await box.commands()] == [adder.pid]
    async with await box.snapshot() as snap, await snap.fork(2) as children:
        for i, child in enumerate(children):
            await child.command(adder.id).send(f"{i}\n")
            assert (await child.command(adder.id).wait()).stdout.endswith(f"{40 + i}\n")
    await adder.kill(signal.SIGTERM)
    assert (await adder.wait()).signal == signal.SIGTERM


async def test_terminal(box):
    shell = await box.start("read; stty size", pty=(24, 80))
    await shell.resize(30, 100)
    await shell.send("\n")
    assert "30 100" in (await shell.wait()).stdout


async def test_files(box):
    data = os.urandom(9 << 20)
    await box.write("/a/b/large", data, mode=0o600)
    await box.write("/a/empty", "")
    await box.move("/a/b", "/a/c")
    assert await box.read("/a/c/large") == data
    assert await box.read("/a/c/large", offset=5, length=7) == data[5:12]
    assert await box.read("/a/empty") == b""
    assert (await box.stat("/a/c/large")).mode == stat.S_IFREG | 0o600
    await box.remove("/a/c")
    await box.mkdir("/a/d")
    assert [entry.name for entry in await box.listdir("/a")] == ["d", "empty"]
    with pytest.raises(forkyard.NotFound):
        await box.read("/a/c/large")


async def test_snapshots_forks_and_pauses(yard, box, labels):
    first = await box.snapshot()
    second = yard.snapshot((await box.exec("echo 1 >/mark", snapshot=True)).snapshot)
    assert forkyard.Change("added", "/mark", 2) in await first.diff(second)
    assert (await second.info()).parent == first.id

    children = await second.fork(3, labels={"role": "child"}, ttl=600)
    await box.destroy()
    await first.delete()
    await second.delete()
    assert len(await yard.pause(labels=labels)) == 3
    assert {info.state for info in await yard.sandboxes(labels=labels | {"role": "child"})} == {"paused"}
    assert (await yard.gc()).stored_bytes > 0

    status = await yard.status()
    assert status.stored_bytes > 0
    await children[0].resume(host=status.hosts[1].name)
    assert (await children[0].info()).host == status.hosts[1].name
    assert [await child.read("/mark") for child in children] == [b"1\n"] * 3


async def test_leaving_with_cleans_up(yard, labels):
    async with await yard.create(labels=labels) as box, await box.snapshot() as snap, await snap.fork(2):
        assert len(await yard.sandboxes(labels=labels)) == 3
    assert await yard.sandboxes(labels=labels) == await yard.snapshots(labels=labels) == []


async def test_images(yard, labels, tmp_path):
    with tarfile.open(tmp_path / "root.tar", "w") as tar:
        tar.add(__file__, "hello")
    name = "sdk-" + labels["test"]
    await yard.import_image(name, tmp_path / "root.tar")
    assert name in [image.name for image in await yard.images()]
    box = await yard.create(name, labels=labels)
    await yard.delete_image(name)
    assert (await box.read("/hello")).startswith(b"import asyncio")


async def test_programs_see_their_limits(yard, labels):
    show = "echo $(nproc) $(ulimit -n) $(cat /sys/fs/cgroup/{memory.max,cpu.weight})"
    box = await yard.create(cpus=3, memory_mb=64, cpu_weight=50, open_files=999, labels=labels)
    assert (await box.exec(show)).stdout == f"3 999 {64 << 20} 50\n"
    assert (await box.info()).spec.limits.cpus == 3
    async with await box.snapshot() as snap:
        (child,) = await snap.fork(cpus=5, open_files=2000)
        assert (await child.exec(show)).stdout == f"5 2000 {64 << 20} 50\n"


async def test_errors_are_typed(yard, box):
    with pytest.raises(forkyard.NotFound):
        await yard.create("no-such-image")
    with pytest.raises(forkyard.Invalid):
        await yard.create(memory_mb=1 << 40)
    with pytest.raises(forkyard.Invalid):
        await yard.pause(labels={})
    with pytest.raises(forkyard.NotFound) as caught:
        await yard.pause(ids=[box.id, "nothing"])
    assert list(caught.value.failures) == ["nothing"] and (await box.info()).state == "paused"

    async with AsyncClient(api_key="wrong") as stranger:
        for call in stranger.status(), stranger.sandbox(box.id).exec("true"):
            with pytest.raises(forkyard.Unauthenticated):
                await call
    async with AsyncClient("http://127.0.0.1:1", patience=0.1) as nowhere:
        with pytest.raises(forkyard.Unavailable):
            await nowhere.status()


async def test_another_clients_rollback_is_not_silent(box):
    snap = await box.snapshot()
    async with AsyncClient() as other:
        await other.sandbox(box.id).rollback(snap.id)
    for _ in range(2):
        with pytest.raises(forkyard.SandboxLost):
            await box.exec("true")
    await box.resume()
    assert (await box.exec("true")).exit_code == 0 and box.generation == 2


async def test_5000_calls_in_flight(box):
    gate = await box.start("echo waiting; read", keep_stdin=True)
    waiting = asyncio.Semaphore(0)
    calls = asyncio.gather(*(box.command(gate.id).wait(on_stdout=lambda _: waiting.release()) for _ in range(5000)))
    for _ in range(5000):
        await waiting.acquire()
    await gate.send("\n")
    assert {(result.exit_code, result.stdout) for result in await calls} == {(0, "waiting\n")}


def test_sync_client(labels):
    with Client() as yard, yard.create(labels=labels) as box:
        box.write("/n", "7")
        with box.snapshot() as snap, snap.fork(4) as children, ThreadPoolExecutor(4) as threads:
            assert list(threads.map(lambda child: child.exec("cat /n").stdout, children)) == ["7"] * 4
        assert b"".join(piece.data for piece in box.start("echo a; echo b")) == b"a\nb\n"
        with pytest.raises(RuntimeError):
            box.exec("echo", on_stdout=lambda _: box.info())


@pytest.mark.parametrize("name", ["Client", "Sandbox", "Snapshot", "Command"])
def test_sync_has_every_method(name):
    def methods(cls):
        public = {key: value for key, value in vars(cls).items() if callable(value) and not key.startswith("_")}
        return {key: list(inspect.signature(value).parameters) for key, value in public.items()}

    assert methods(getattr(forkyard, name)) == methods(getattr(forkyard, "Async" + name))


async def test_log(yard, box):
    await box.exec("echo out; echo err >&2; exit 3")
    await box.exec("echo secret", logged=False)
    snap = await box.snapshot()
    (child,) = await snap.fork()
    failed = await child.exec("pip download --retries 0 nothing-at-all")
    assert "network is closed" in failed.hint
    await child.pause(hold=True)
    first, second = (await child.log()).entries
    assert (first.sandbox, first.result.exit_code, first.result.stderr) == (box.id, 3, "err\n")
    assert second.sandbox == child.id and second.seconds > 0 and second.started > first.started
    assert "$ echo out" in str(await snap.log())
    await snap.delete()


async def test_directories_are_copied(box, tmp_path):
    tree, back = tmp_path / "tree", tmp_path / "back"
    (tree / "deep/empty").mkdir(parents=True, mode=0o700)
    contents = {"deep/large": os.urandom(9 << 20), "whole": os.urandom(4 << 20), "nothing": b"", "tool": b"echo hi"}
    for name, data in contents.items():
        (tree / name).write_bytes(data)
    (tree / "tool").chmod(0o755)
    (tree / "deep/link").symlink_to("../tool")
    await box.upload(tree, "/task")
    assert (await box.exec("/task/deep/link; stat -c %a /task/deep/empty")).stdout == "hi\n700\n"

    await box.exec("cd /task; ln -s /etc/passwd absolute; ln -s . here; ln -s here/.. above; ln -s .. up; mkfifo pipe")
    left_out = await box.download("/task", back)
    assert sorted(left_out) == ["/task/above", "/task/absolute", "/task/pipe", "/task/up"]
    assert {name: (back / name).read_bytes() for name in contents} == contents
    assert os.readlink(back / "deep/link") == "../tool" and os.access(back / "tool", os.X_OK)
    assert (back / "deep/empty").is_dir()
    await box.download("/task/deep/link", tmp_path / "one")
    assert (tmp_path / "one").read_bytes() == b"echo hi"


async def test_ports_are_reached(box):
    # It answers only once the client has said all that it has to.
    server = """import hashlib, socket
listener = socket.create_server(("127.0.0.1", 8000)); print(flush=True)
while True:
    with listener.accept()[0] as c: c.sendall(hashlib.sha256(c.makefile("rb").read()).digest() * 100000)"""
    await anext(aiter(await box.start(["python3", "-c", server])))

    async def ask(forward, data):
        reader, writer = await asyncio.open_connection("127.0.0.1", forward.port)
        writer.write(data)
        writer.write_eof()
        try:
            return await reader.read()
        finally:
            writer.close()

    async with await box.forward(8000) as forward:
        for data in (os.urandom(5 << 20), b""):
            assert await ask(forward, data) == hashlib.sha256(data).digest() * 100000
            await box.pause()
    async with await box.forward(9) as forward:
        with pytest.raises(ConnectionResetError):  # CW-3
            await ask(forward, b"")
        assert isinstance(forward.error, forkyard.NotFound)


async def test_build_image(yard, tmp_path, labels):
    (tmp_path / "Dockerfile").write_text('FROM base\nARG WORD\nCOPY note /\nRUN echo $WORD | tee -a /note\nCMD ["x"]\n')
    (tmp_path / "note").write_text("copied\n")
    image = await yard.build_image("sdk-built", tmp_path, args={"WORD": "hush"})
    box = await yard.create(image.name, labels=labels)
    await yard.delete_image(image.name)
    assert (await box.read("/note"), image.spec.startup.cmd) == (b"copied\nhush\n", ["x"])
    assert (await box.log()).entries == []
    with pytest.raises(forkyard.Invalid, match="(?s)line 2.*because"):
        await yard.build_image("never", dockerfile="FROM base\nRUN echo because; false")


async def test_add_leaves_the_directories_that_an_archive_does_not_list(yard, tmp_path, labels):
    with tarfile.open(tmp_path / "x.tgz", "w:gz") as archive:
        for name in ("tmp/data", "root/conf", "new/file"):
            archive.addfile(tarfile.TarInfo(name))
    (tmp_path / "source").touch()
    os.utime(tmp_path / "source", ns=(0, 10**18 + 250_000_000))
    (tmp_path / "Dockerfile").write_text("FROM base\nRUN chmod 700 /root\nADD x.tgz /\nCOPY source /")
    await yard.build_image("sdk-added", tmp_path)
    box = await yard.create("sdk-added", labels=labels)
    assert (await box.exec("stat -c %a /tmp /root /new; ls /tmp/data")).stdout == "1777\n700\n755\n/tmp/data\n"
    assert (await box.exec("stat -c %.2Y /source")).stdout == "1000000000.25\n"


async def test_a_fork_has_the_results_that_nobody_had_collected(box):
    job = await box.start("until [ -e /go ]; do sleep 0.02; done; echo result; exit 3")
    await box.write("/go", "")
    while await box.commands():
        await asyncio.sleep(0.02)
    async with await box.snapshot() as snapshot:
        (child,) = await snapshot.fork()
    result = await child.command(job.id).wait()
    assert (result.exit_code, result.stdout) == (3, "result\n")


async def test_upload_replaces_what_has_a_files_name(box, tmp_path):
    for name in ("check", "a", "b", "running"):
        (tmp_path / name).write_text(name)
    await box.exec(
        "mkdir /t; cd /t; ln -s /dev/null check; echo kept >/other; ln /other a; ln a b; cp /bin/sleep running"
    )
    await box.exec("/t/running 99 &>/dev/null & until [ /proc/$!/exe -ef /t/running ]; do sleep 0.02; done")
    await box.upload(tmp_path, "/t")
    assert (await box.exec("cd /t; cat check a b running /other")).stdout == "checkabrunningkept\n"
    (tmp_path / "lib").mkdir()
    await box.upload(tmp_path, ".")
    assert (await box.exec("readlink /lib")).stdout == "usr/lib\n"
    (tmp_path / "link").symlink_to("a")
    await box.mkdir("/t/link")
    with pytest.raises(forkyard.Invalid):
        await box.upload(tmp_path, "/t")


async def test_download_leaves_out_what_goes_meanwhile(box, tmp_path, monkeypatch):
    await box.exec("mkdir -p /t/gone-too; touch /t/gone /t/reward")
    listdir = box.listdir

    async def list_and_remove(path, **options):
        entries = await listdir(path, **options)
        await box.exec("rm -rf /t/gone*")
        return entries

    monkeypatch.setattr(box, "listdir", list_and_remove)
    assert sorted(await box.download("/t", tmp_path)) == ["/t/gone", "/t/gone-too"]
    assert (tmp_path / "reward").exists()


async def test_a_forwarded_upload_that_is_reset_does_not_look_whole(box):
    server = "import socket; s = socket.create_server(('', 8000)); print(flush=True); c = s.accept()[0]\n"
    command = await box.start(["python3", "-c", server + "c.send(c.recv(4)); c.recv(1)"])
    await anext(aiter(command))
    async with await box.forward(8000) as forward:
        reader, writer = await asyncio.open_connection("127.0.0.1", forward.port)
        writer.write(b"half")
        await reader.readexactly(4)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1]) + bytes(7))
        writer.transport.abort()
        assert "ConnectionResetError" in (await command.wait()).stderr


async def test_a_forwarded_answer_that_is_cut_does_not_look_whole(box):
    server = "import socket, time; s = socket.create_server(('', 8000)); print(flush=True)\n"
    server += "c = s.accept()[0]; c.send(b'half'); time.sleep(99)"
    await anext(aiter(await box.start(["python3", "-c", server])))
    async with await box.forward(8000) as forward:
        reader, writer = await asyncio.open_connection("127.0.0.1", forward.port)
        assert await reader.readexactly(4) == b"half"
        await box.pause()
        with pytest.raises(ConnectionResetError):
            await reader.read()
        writer.close()
