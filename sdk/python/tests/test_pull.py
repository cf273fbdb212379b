"""Images by reference, through two gateways. Docker Hub's mirror is the test's own registry."""

import asyncio
import contextlib
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import pytest
from conftest import BINARY
from prepared import prepared
from real_registry import BASIC, LOGIN, digest, layer, running_registry

from forkyard import AsyncClient, Client, Invalid, NotFound, Unavailable

MIB = 1 << 20


@pytest.fixture(scope="module", autouse=True)
def cluster():
    """One of its own, as nothing else may add to its store."""
    with tempfile.TemporaryDirectory(prefix="forkyard-pull-", dir="/var/tmp") as name, prepared(name):
        flags = ["--dir", name, "--hosts", "2", "--host-memory", "4GiB", "--listen", "127.0.0.1:0"]
        with subprocess.Popen([BINARY, "up", *flags]) as up:
            try:
                wait_for(up, Path(name, "env").exists)
                Path(name, "logins").touch()
                yield Path(name)
            finally:
                up.terminate()


def wait_for(process, find):
    deadline = time.monotonic() + 600  # the first run on a machine builds the base image
    while not (found := find()):
        assert process.poll() is None and time.monotonic() < deadline, f"{process.args} did not start"
        time.sleep(0.05)
    return found


@pytest.fixture(scope="module")
def registry(cluster):
    (cluster / "registry").mkdir()
    with running_registry(cluster / "registry") as running:
        yield running


@contextlib.contextmanager
def gateway(cluster, registry):
    pid = (cluster / "gateway.pid").read_text().strip()
    argv = [*Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1], "--listen", "127.0.0.1:0"]
    argv += ["--allow-registry", registry.address, "--registry-logins", cluster / "logins"]
    argv += ["--registry-mirror", f"docker.io={registry.address}/hub"]
    with tempfile.NamedTemporaryFile() as log, subprocess.Popen(argv, stderr=log) as process:
        try:
            ready = wait_for(process, lambda: re.search(r'is ready" address=(\S+) ', Path(log.name).read_text()))
            yield f"http://{ready[1]}", process
        finally:
            process.kill()
            print(Path(log.name).read_text())


@pytest.fixture(scope="module")
def urls(cluster, registry):
    with gateway(cluster, registry) as (one, _), gateway(cluster, registry) as (other, _):
        yield f"{one},{other}"


@pytest.fixture(autouse=True)
def logins(urls, registry, cluster, monkeypatch):
    monkeypatch.setenv("FORKYARD_URL", urls)
    monkeypatch.setenv("FORKYARD_API_KEY", re.search(r"FORKYARD_API_KEY=(\S+)", (cluster / "env").read_text())[1])
    (cluster / "logins").write_text(json.dumps({"auths": {registry.address: {"auth": BASIC}}}))
    return cluster / "logins"


async def test_eight_images_at_once_fetch_and_store_each_layer_once(yard, registry, labels):
    base, small = layer(base=os.urandom(8 * MIB)), layer(small=b"between the large ones")
    middles = [layer(middle=os.urandom(2 * MIB)) for _ in range(2)]
    tops = [layer(own=b"%d" % i) for i in range(9)]
    *references, last = (registry.push(f"task{i}", base, small, middles[i % 2], top) for i, top in enumerate(tops))
    before = (await yard.status()).stored_bytes
    boxes = await asyncio.gather(*(yard.create(r, labels=labels) for r in references for _ in range(2)))
    assert [await box.read("/own") for box in boxes] == [b"%d" % (i // 2) for i in range(16)]
    assert await (await yard.create(last, labels=labels)).read("/own") == b"8"
    assert [len(registry.asked[digest(data)]) for data in (base, *middles, *tops)] == [1] * 12
    assert (await yard.status()).stored_bytes - before < 14 * MIB


async def test_a_name_keeps_its_content_until_it_is_deleted(yard, registry, labels):
    async def version():
        return await (await yard.create(reference, labels=labels)).read("/version")

    reference = registry.push("moving", layer(version=b"1"))
    assert await version() == b"1"
    registry.push("moving", layer(version=b"2"))
    assert await version() == b"1"
    await yard.delete_image(reference)
    assert await version() == b"2"


async def test_the_manifest_names_what_was_pulled_after_its_tag_has_moved(yard, registry, labels):
    reference = registry.push("recorded", layer(version=b"1"))
    (pulled,) = await (await yard.prefetch([reference])).wait()
    registry.push("recorded", layer(version=b"2"))
    assert [image.manifest for image in await yard.images() if image.name == reference] == [pulled.manifest]
    box = await yard.create(f"{registry.address}/recorded@{pulled.manifest}", labels=labels)
    assert await box.read("/version") == b"1"


async def test_a_cut_layer_is_resumed_and_a_long_pull_costs_no_patience(registry, labels, yard):
    data = os.urandom(3 * MIB)
    reference, blob, times = registry.push("cut", layer(data=data)), digest(layer(data=data)), []

    def cut(handler, status, headers, body):
        times.append(time.monotonic())
        handler.reply(status, headers, body[:MIB])

    registry.faults[blob] = [cut, lambda handler, *_: handler.reply(429, [("Retry-After", "6")], b""), cut]
    async with AsyncClient(patience=0) as impatient:
        box = await impatient.create(reference, labels=labels)
    assert await yard.sandbox(box.id).read("/data") == data
    assert registry.asked[blob] == [None, f"bytes={MIB}-", f"bytes={MIB}-", f"bytes={2 * MIB}-"]
    assert times[1] - times[0] >= 6


async def test_a_layer_with_other_bytes_makes_no_image(yard, registry, labels):
    data = os.urandom(2 * MIB)
    reference = registry.push("spoilt", layer(data=data))
    registry.faults[digest(layer(data=data))] = [
        lambda handler, status, headers, body: handler.reply(status, headers, body[:MIB]),
        lambda handler, status, headers, body: handler.reply(status, headers, bytes(64) + body[64:]),
    ]
    assert await (await yard.create(reference, labels=labels)).read("/data") == data


async def test_another_gateway_takes_over_from_one_that_dies(cluster, registry, urls):
    large, reached, killed = layer(data=os.urandom(2 * MIB)), threading.Event(), threading.Event()
    references = [registry.push(f"orphan{i}", large, layer(own=b"%d" % i)) for i in range(3)]
    registry.faults[digest(large)] = [lambda *_: (reached.set(), killed.wait(120))]
    with gateway(cluster, registry) as (url, doomed):
        async with AsyncClient(url) as first:
            job = await first.prefetch(references)
            assert await asyncio.to_thread(reached.wait, 120)
            doomed.kill()
            doomed.wait()
            killed.set()
    with pytest.raises(Unavailable, match="3 of 3"):
        await job.wait()
    async with AsyncClient(f"{url},{urls}") as second:
        assert [image.name for image in await (await second.prefetch(references)).wait()] == references
    assert len(registry.asked[digest(large)]) == 2


async def test_logins(yard, registry, labels, logins):
    reference = registry.push("private", layer(secret=b"x"))
    logins.write_text("{}")
    for wrong in None, ("robot", "guess"):
        with pytest.raises(NotFound, match="UNAUTHORIZED"):
            await yard.create(reference, labels=labels, auth=wrong)
    with pytest.raises(Invalid):
        await yard.create(reference, labels=labels, auth="robot:sesame")
    assert await (await yard.create(reference, labels=labels, auth=LOGIN)).read("/secret") == b"x"


async def test_a_mirror_stands_in_for_its_registry(yard, registry, labels):
    registry.push("hub/library/mirrored", layer(where=b"mirror"))
    for name in "docker.io/library/mirrored:v1", "mirrored:v1":
        assert await (await yard.create(name, labels=labels)).read("/where") == b"mirror"


def test_prefetch_goes_on_past_a_failure(registry):
    references, seen = [registry.push(f"many{i}", layer(own=b"many%d" % i)) for i in range(40)], []
    missing = f"{registry.address}/missing:v1"
    with Client() as yard:
        job = yard.prefetch([missing, *references, *references], on_progress=lambda *counts: seen.append(counts))
        with pytest.raises(NotFound, match="1 of 41") as failed:
            job.wait()
        assert list(failed.value.failures) == [missing]
        assert job.progress() == seen[-1] == (40, 41)
        registry.asked.clear()
        assert [image.name for image in yard.prefetch(references).wait()] == references
        assert not registry.asked


def test_the_command_line_pulls_a_list(registry, logins, tmp_path):
    references = [registry.push(f"listed{i}", layer(own=b"listed%d" % i)) for i in range(3)]
    logins.write_text("{}")
    (tmp_path / "list").write_text("\r\n".join([references[1], "# tasks", "", references[2]]), encoding="utf-16")
    argv = [BINARY, "image", "pull", references[0], f"{registry.address}/typo", "-f", tmp_path / "list", "-u", "robot"]
    done = subprocess.run(argv, input="sesame\n", capture_output=True, text=True)
    assert sorted(done.stdout.split()) == references
    assert done.returncode and "/typo" in done.stderr and "1 of 4" in done.stderr


def test_docker_pulls_what_it_runs(registry, urls, logins, tmp_path):
    registry.push("hub/library/for-docker", layer(where=b"mirror"))
    private = registry.push("private-for-docker", layer(where=b"private"))
    host = subprocess.check_output([BINARY, "docker-host"], text=True).strip()

    def docker(*args):
        return subprocess.run(["docker", "--config", tmp_path, "-H", host, *args], capture_output=True, text=True)

    assert "mirror" in docker("cp", docker("create", "for-docker:v1", "true").stdout.strip() + ":/where", "-").stdout
    logins.write_text("{}")
    assert docker("pull", private).returncode == 1
    (tmp_path / "config.json").write_text(json.dumps({"auths": {registry.address: {"auth": BASIC}}}))
    assert "Downloaded" in docker("pull", private).stdout
