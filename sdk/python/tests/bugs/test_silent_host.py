"""A host that falls silent, under a lease that outlasts the test."""

import asyncio
import contextlib
import os
import signal
import time

import pytest

from forkyard import AsyncClient, Diverged, Interrupted, Invalid, SandboxLost
from forkyard._container import Container, Trial

from .rig import stopped, until

pytestmark = pytest.mark.known


def start(cluster):
    yard = cluster.start("--host-lease", "5m", hosts=2, memory="1GiB")
    until(lambda: len(list(cluster.dir.glob("store/*/term/*/lease-300000000000"))) == 2, "the leases")
    time.sleep(3)  # a host takes its lease with the renewal after the next
    return yard


async def test_a_notice_ends_no_call_and_the_host_may_come_back(cluster):
    start(cluster)
    async with AsyncClient() as yard:
        box, bystander = await yard.create(host="host0"), await yard.create(host="host1")
        await box.write("/state", "kept")
        other_notice = asyncio.create_task(bystander.wait_until_silent())
        with stopped(cluster.part("host0", "daemon")):
            call = asyncio.create_task(box.read("/state"))
            assert await box.wait_until_silent(60)
            assert not call.done()
        assert await call == b"kept"
        await bystander.destroy()
        assert not await other_notice


async def test_a_recovery_waits_for_no_lease_and_the_old_copy_ends_when_its_host_is_back(cluster):
    start(cluster)
    async with AsyncClient() as yard:
        parent = await yard.create(host="host1")
        group = await (await parent.snapshot()).fork(4, host="host0")
        for box in group:
            await box.exec("printf a >>/log")
        with stopped(cluster.part("host0", "daemon")):
            calls = [asyncio.create_task(box.exec("printf b >>/log")) for box in group]
            assert all(await asyncio.gather(*(box.wait_until_silent(60) for box in group)))
            heirs = await asyncio.gather(*(box.recover(replay=True) for box in group))
            for call, heir in zip(calls, heirs, strict=True):
                with pytest.raises(SandboxLost):
                    await call
                assert (heir.host, (await heir.exec("printf b >>/log; cat /log")).stdout) == ("host1", "ab")

        def is_empty():
            host = cluster.yard.status().hosts[0]
            return host.state == "live" and host.load.resident == 0

        await asyncio.to_thread(until, is_empty, "the old copies to end")
        assert {info.id for info in await yard.sandboxes()} == {box.id for box in [parent, *heirs]}


async def test_a_loop_of_recoveries_ends_if_the_save_has_a_harmed_job(cluster):
    """CF-5."""
    start(cluster)
    async with AsyncClient() as yard:
        parent = await yard.create(host="host0")
        job = (await parent.exec("while :; do sleep 0.05; done >&- 2>&- & echo $!")).stdout
        with stopped(cluster.part("host0", "daemon")):
            await asyncio.sleep(4)
        with pytest.raises(Interrupted, match="harmed"):
            await parent.read("/etc/passwd")
        box, replayed = await (await parent.snapshot()).fork(2)

        with pytest.raises(Invalid, match="harmed background job"):
            for _ in range(5):
                with pytest.raises(Interrupted, match="harmed"):
                    await box.read("/etc/passwd")
                box = await box.recover()
        assert await box.read("/etc/passwd")
        with pytest.raises(Diverged, match="harmed background job"):
            await replayed.recover(replay=True)

        with pytest.raises(Interrupted, match="harmed"):
            await box.exec(f"kill {job}")
        await box.snapshot()
        await (await box.recover()).exec("true")


async def test_a_sandbox_with_a_network_is_not_recovered_while_it_may_run(cluster):
    start(cluster)
    async with AsyncClient() as yard:
        box = await yard.create(host="host0", network=["192.0.2.1"])
        with stopped(cluster.part("host0", "daemon")):
            recovery = asyncio.create_task(box.recover())
            await asyncio.sleep(9)  # it is suspected by then
            assert not recovery.done() and [info.id for info in await yard.sandboxes()] == [box.id]
        heir = await recovery
        assert [info.id for info in await yard.sandboxes()] == [heir.id]


@pytest.mark.parametrize("asked", [True, False])
async def test_a_provider_recovers_a_trial_only_if_asked(cluster, monkeypatch, asked):
    yard = start(cluster)
    monkeypatch.setenv("FORKYARD_RECOVER", "replay" if asked else "")
    trial = Trial(Container(), {})
    await trial.restore(yard.create().snapshot().id)
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback(trial.stop)
        await trial.exec("printf a >>/log")
        old, daemon = trial.box, cluster.part(trial.box.host, "daemon")
        if asked:
            with stopped(daemon):
                assert (await trial.exec("printf b >>/log; cat /log")).stdout == "ab"
            assert trial.box.id != old.id and trial.fault is None
        else:
            os.kill(daemon, signal.SIGKILL)
            with pytest.raises(SandboxLost):
                await trial.exec("sleep 5")
            assert trial.box is old
