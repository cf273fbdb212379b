"""E2B's SDK starts to time a command before the gateway has heard of it."""

import asyncio
import contextlib
import time
from pathlib import Path

import e2b
import pytest
from bugs.rig import stopped
from relay import Relay


def pid_of_etcd(cluster):
    """It runs within `up`, which is the gateway's parent."""
    gateway = (cluster / "gateway.pid").read_text().strip()
    return int(Path(f"/proc/{gateway}/stat").read_text().rpartition(")")[2].split()[1])


@pytest.mark.parametrize("etcd_stalls", [False, True])
async def test_a_held_command_that_arrives_late_is_no_timeout(cluster, yard, monkeypatch, etcd_stalls):
    """CI-51."""
    delayed = []

    def delay(data):
        if b"/process.Process/Start" in data or b"the late one" in data:
            time.sleep(0 if delayed else 0.35)
            delayed.append(data)
        return data

    async with Relay(rewrite=delay) as relay:
        monkeypatch.setenv("E2B_SANDBOX_URL", relay.url)
        async with await e2b.AsyncSandbox.create() as theirs:
            await yard.pause([theirs.sandbox_id], hold=True)
            command = asyncio.create_task(theirs.commands.run("echo the late one", timeout=5))
            await asyncio.sleep(3)  # so that no host goes without etcd for long
            with (
                stopped(pid_of_etcd(cluster)) if etcd_stalls else contextlib.nullcontext(),
                pytest.raises(e2b.SandboxException, match=r"was interrupted.* paused with a hold") as caught,
            ):
                await command
    assert delayed and not isinstance(caught.value, e2b.TimeoutException)
