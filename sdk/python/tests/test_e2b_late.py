"""E2B's SDK starts to time a command before the gateway has heard of it."""

import time

import e2b
import pytest
from relay import Relay


async def test_a_held_command_that_arrives_late_is_no_timeout(yard, monkeypatch):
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
            with pytest.raises(e2b.SandboxException, match=r"was interrupted.* paused with a hold") as caught:
                await theirs.commands.run("echo the late one", timeout=5)
    assert delayed and not isinstance(caught.value, e2b.TimeoutException)
