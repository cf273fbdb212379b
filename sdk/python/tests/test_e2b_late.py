"""A gateway has little time in which to tell E2B's SDK that a command was interrupted."""

import asyncio
import contextlib
import os
import signal
import time
from pathlib import Path

import e2b
import pytest
from bugs.rig import stopped
from hosts import daemon_of, pid_listening_at
from relay import Relay

from forkyard import Client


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


def test_a_gateway_that_stops_beside_a_slow_etcd_says_so(cluster, second_gateway):
    """CI-53."""
    with e2b.Sandbox.create(sandbox_url=second_gateway, metadata={"runtime": "verifiers"}) as sandbox:
        command = sandbox.commands.run("sleep 99", background=True)
        gateway = pid_listening_at(second_gateway)
        with stopped(pid_of_etcd(cluster)):
            os.kill(gateway, signal.SIGTERM)
            time.sleep(1.5)
        with pytest.raises(e2b.SandboxException, match="was interrupted"):
            command.wait()


def test_a_host_that_goes_silent_near_the_deadline_is_no_timeout(cluster):
    """The gateway has asked the host 1.5 s before the deadline, and has had its answer."""
    with e2b.Sandbox.create() as sandbox, Client() as yard:
        daemon = daemon_of(cluster, yard.sandbox(sandbox.sandbox_id).info().host)
        in_time = False
        while not in_time:  # this process may be kept from a core until it is too late to stop the host
            deadline = time.monotonic() + 4
            command = sandbox.commands.run("sleep 99", background=True, timeout=4)
            time.sleep(max(deadline - 1.3 - time.monotonic(), 0))
            with stopped(daemon):
                in_time = time.monotonic() < deadline - 1
                with pytest.raises(e2b.SandboxException) as caught:
                    command.wait()
    assert "was interrupted" in str(caught.value) and not isinstance(caught.value, e2b.TimeoutException)
