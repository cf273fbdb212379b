"""What a stall of etcd, a pause or a sandbox's end must not do to the providers and to E2B's clients."""

import asyncio
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import e2b
import pytest
from ports import reserve_address

from forkyard import Client, ForkyardError
from forkyard._container import IDLE, Container, Healthcheck, Trial

from .bad_store import Endpoint, url
from .rig import background, stopped, until

pytestmark = pytest.mark.known


def stall_etcd(cluster, seconds):
    os.kill(cluster.up.pid, signal.SIGSTOP)
    threads = Path(f"/proc/{cluster.up.pid}/task")
    until(lambda: all(") T " in stat.read_text() for stat in threads.glob("*/stat")), "etcd to stop")
    timer = threading.Timer(seconds, os.kill, (cluster.up.pid, signal.SIGCONT))
    timer.start()
    return timer


@pytest.mark.parametrize(
    "call",
    [
        lambda trial: trial.exec("true"),
        lambda trial: trial.snapshot(600),
        lambda trial: trial.box.update(network=False),
    ],
    ids=["command", "snapshot", "network"],
)
async def test_a_trials_wait_for_etcd_is_lost_time(cluster, call):
    """CZ-1."""
    cluster.start()
    trial = Trial(Container(image="base", command=IDLE), {})
    await trial.start("stalled", None, shared=False)
    await trial.exec("true")
    stall_etcd(cluster, 3)
    await call(trial)
    trial.note_timeout()
    with pytest.raises(ForkyardError, match="held it up"):
        await trial.exec("true")
    await trial.stop()


@pytest.mark.parametrize("check", [None, Healthcheck("test -e /ready", 30, 3)])
async def test_a_pause_uses_up_no_time_of_an_entrypoint(cluster, check):
    """CZ-2. It is paused just before the first look at it."""
    cluster.start()
    trial = Trial(Container(image="base", command=["sleep", "1h"], healthcheck=check), {})
    run_entrypoint, looks = trial._run_entrypoint, []

    async def run_and_watch(argv):
        exec = trial.box.exec

        async def look(*args, **options):
            looks.append(args)
            if len(looks) == 1:
                await trial.box.pause(hold=True)
                await asyncio.sleep(4)
                await trial.box.resume()
            elif len(looks) == 3:
                await trial.box.write("/ready", "")
            return await exec(*args, **options)

        trial.box.exec = look
        return await run_entrypoint(argv)

    trial._run_entrypoint = run_and_watch
    await trial.start("paused", None, shared=False)
    await trial.stop()
    assert len(looks) >= 3


def test_a_wait_for_etcd_is_no_timeout_of_e2b(cluster):
    """CZ-3."""
    cluster.start()
    address = reserve_address()
    argv = Path(f"/proc/{cluster.pid('gateway')}/cmdline").read_text().split("\0")[:-1]
    gateway = cluster.cleanup.enter_context(subprocess.Popen([*argv, "--listen", address]))
    cluster.cleanup.callback(gateway.kill)
    with Client(f"http://{address}") as other:
        other.status(quick=True)
    for timeout in 4, 9:
        sandbox = e2b.Sandbox.connect(e2b.Sandbox.create().sandbox_id, sandbox_url=f"http://{address}")
        stall = stall_etcd(cluster, 3)
        with pytest.raises(e2b.SandboxException) as caught:
            sandbox.commands.run(f"sleep {timeout - 1}", timeout=timeout)
        stall.join()
        assert type(caught.value) is e2b.SandboxException


def test_a_listing_whose_sandbox_ends_is_whole_or_fails(cluster):
    """CZ-4."""
    cluster.start()
    sandbox = e2b.Sandbox.create()
    sandbox.commands.run("mkdir t; cd t; seq 4000 | xargs mkdir; seq -f %g/f 4000 | xargs touch")
    listing = background(sandbox.files.list, "t", depth=2)
    time.sleep(0.5)
    sandbox.kill()
    assert listing.exception() or len(listing.result()) == 8000


async def test_a_snapshots_wait_for_the_store_is_lost_time(cluster):
    """CZ-1. The store is slow, and gives no error."""
    store = Endpoint({})
    cluster.start("--store", url(store))
    trial = Trial(Container(image="base", command=IDLE), {})
    await trial.start("stalled", None, shared=False)
    await trial.box.write("/new", "data")
    store.put_delay, store.fault = 1.5, "slow to write"
    await trial.snapshot(600)
    store.fault = None
    trial.note_timeout()
    with pytest.raises(ForkyardError, match="held it up"):
        await trial.exec("true")
    await trial.stop()


async def test_short_stalls_of_a_gateway_add_up(cluster):
    """CW-7."""
    cluster.start()
    trial = Trial(Container(image="base", command=IDLE), {})
    await trial.start("stuttering", None, shared=False)
    try:
        for _ in range(10):
            with stopped(cluster.pid("gateway")):
                running = asyncio.ensure_future(trial.exec("true"))
                await asyncio.sleep(0.6)
            await running
        trial.note_timeout()
        with pytest.raises(ForkyardError, match="held it up"):
            await trial.exec("true")
    finally:
        await trial.stop()


async def test_short_stalls_that_hold_only_exits_add_up(cluster):
    """CW-7. Each command starts at once, and ends while the gateway stands still."""
    cluster.start()
    trial = Trial(Container(image="base", command=IDLE), {})
    await trial.start("stuttering", None, shared=False)
    begun = asyncio.Event()
    for _ in range(6):
        begun.clear()
        running = asyncio.ensure_future(
            trial.as_docker(lambda box: box.exec("echo; sleep 0.2", on_stdout=lambda _: begun.set()))
        )
        await begun.wait()
        with stopped(cluster.pid("gateway")):
            await asyncio.sleep(0.7)
        await running
    trial.note_timeout()
    with pytest.raises(ForkyardError, match="held it up"):
        await trial.exec("true")
    await trial.stop()


async def test_a_timeout_is_scored_though_a_job_has_kept_the_output_open(cluster):
    """CW-7. The host waits two seconds for the output of this command."""
    cluster.start()
    trial = Trial(Container(image="base", command=IDLE), {})
    await trial.start("lingering", None, shared=False)
    trial._timed_from -= 9999  # so that a busy machine is no excuse
    await trial.exec("while echo; do sleep 0.1; done &")
    trial.note_timeout()
    await trial.exec("true")
    await trial.stop()
