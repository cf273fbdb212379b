"""A `create(compose=, key=)` that is repeated."""

import asyncio
import json

import pytest

from forkyard import Invalid


@pytest.fixture
def compose(tmp_path):
    def write(**db):
        services = {"main": {"image": "base"}, "db": {"image": "base", **db}}
        (tmp_path / "compose.yaml").write_text(json.dumps({"services": services}))
        return tmp_path / "compose.yaml"

    return write


# CMP-1
async def test_a_repeat_leaves_a_started_sandbox_as_it_is(yard, labels, compose):
    file = compose(command="tail -F /nothing /more")
    box = await yard.create(compose=file, key="k", labels=labels, queue=600)
    await box.write("/work", "hours")
    await box.exec("pkill tail", container="db")
    while all(status.state != "exited" for status in await box.containers()):
        await asyncio.sleep(0.05)
    await box.pause()

    assert (await yard.create(compose=file, key="k", labels=labels, queue=600)).id == box.id
    info = await box.info()
    assert (info.state, info.labels) == ("paused", labels)
    assert await box.read("/work") == b"hours"


async def test_a_repeat_finishes_a_start_that_was_cut(yard, labels, compose):
    file = compose(healthcheck={"test": "test -e /go", "interval": "100ms", "retries": 1000})
    first = asyncio.create_task(yard.create(compose=file, key="k", labels=labels, queue=600))
    while not (found := await yard.sandboxes(labels=labels)):
        await asyncio.sleep(0.05)
    first.cancel()
    repeat = asyncio.create_task(yard.create(compose=file, key="k", labels=labels, queue=600))
    await asyncio.wait([repeat], timeout=1)
    assert not repeat.done()
    await yard.sandbox(found[0].id).write("/go", "", container="db")
    assert (await (await repeat).info()).labels == labels


async def test_a_start_that_fails_leaves_nothing_despite_its_key(yard, labels, compose):
    file = compose(command="false", healthcheck={"test": "false", "interval": "100ms"})
    with pytest.raises(Invalid, match="exited with 1"):
        await yard.create(compose=file, key="k", labels=labels, queue=600)
    assert not await yard.sandboxes(labels=labels)
