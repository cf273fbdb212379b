"""A recovery whose new sandbox is lost too."""

import os
import signal

import pytest

from forkyard import AsyncClient, AsyncSandbox

pytestmark = pytest.mark.known


async def test_lost_calls_outlast_the_loss_of_the_new_sandbox(cluster, monkeypatch):
    """LEA-11."""
    cluster.start(hosts=2, memory="1GiB")
    list_commands, killed = AsyncSandbox._list_commands, []

    async def after_one_crash(heir):
        if not killed:
            killed.append(heir.id)
            os.kill(cluster.part(heir.host, "daemon"), signal.SIGKILL)
        return await list_commands(heir)

    async with AsyncClient() as yard:
        box = await yard.create()
        await box.exec("touch /turn")
        monkeypatch.setattr(AsyncSandbox, "_list_commands", after_one_crash)
        heir = await box.recover()
        assert [lost.description for lost in heir.lost_calls] == ["Exec touch /turn"]
        assert [info.id for info in await yard.sandboxes()] == [heir.id] != killed
