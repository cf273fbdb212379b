"""A repeat, or a call that another has overtaken, hides no loss. The tests share their crashes' cluster."""

import contextlib
import os
import signal

import pytest

from forkyard import AsyncClient, SandboxLost

from .rig import Cluster, until

pytestmark = pytest.mark.filterwarnings("ignore:.*no processes")


@pytest.fixture(scope="module")
def crash():
    """Returns a function that kills the daemon, and waits until a sandbox is lost."""
    with contextlib.closing(Cluster()) as cluster:
        onlooker = cluster.start()

        def lose(box):
            os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
            until(lambda: onlooker.sandbox(box.id).info().state == "lost", "the loss", every=0.05)

        yield lose


@pytest.fixture
async def box(crash):
    async with AsyncClient() as yard, await yard.create(queue=60) as box:
        yield box


@pytest.fixture
async def others(box):
    """Another client's handle on the box."""
    async with AsyncClient() as yard:
        yield yard.sandbox(box.id)


async def test_a_repeated_rollback_hides_no_later_loss(box, others, crash):
    """CO-4, SD-16."""
    snapshot = await box.snapshot()
    await box.rollback(snapshot, key="k")
    crash(box)
    await others.resume(queue=60)
    await box.rollback(snapshot, key="k")
    with pytest.raises(SandboxLost):
        await box.exec("true")


@pytest.mark.parametrize("salvaged", [True, False])
async def test_a_resume_says_if_another_has_recovered_it_in_the_other_way(box, others, crash, salvaged):
    """RC-5, RC-6."""
    crash(box)
    with pytest.raises(SandboxLost) as lost:
        await box.pause()
    assert lost.value.salvaged
    await others.resume(salvaged=not salvaged, queue=60)
    with pytest.raises(SandboxLost, match="recovered by another call"):
        await box.resume(salvaged=salvaged)
    await box.resume()
    assert (await box.exec("true")).exit_code == 0


async def test_a_repeated_resume_reports_a_second_loss(box, crash, monkeypatch):
    """RC-4."""
    await box.write("/f", "latest")
    with monkeypatch.context() as patch:
        patch.setattr("forkyard.client.new_key", lambda: "both tries")
        crash(box)
        await box.resume(salvaged=True, queue=60)
        crash(box)
        with pytest.raises(SandboxLost):
            await box.resume(salvaged=True, queue=60)
    await box.resume(queue=60)
    assert await box.read("/f") == b"latest"
