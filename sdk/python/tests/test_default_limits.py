"""What all providers share: a trial that has met a limit which its task has not set is not scored."""

import asyncio

import pytest

from forkyard import CommandTimeout, ForkyardError
from forkyard._container import IDLE, Container, Trial

GREEDY = "python3 -c 'b\"x\" * (2300 << 20)'; touch /met"


@pytest.fixture
async def trial(request):
    trial = Trial(Container(image="base", command=IDLE, memory_mb=getattr(request, "param", None)), {})
    await trial.start("limits", None, shared=False)
    yield trial
    await trial.stop()


@pytest.mark.parametrize("trial", [None, 256], indirect=True)
async def test_a_kill_for_memory_is_not_hidden_by_a_timeout(trial):
    """CY-9."""
    await trial.box.exec(GREEDY)
    with pytest.raises(ForkyardError) as caught:
        await trial.exec("sleep 1h", timeout=0.2)
    assert (
        isinstance(caught.value, CommandTimeout)
        if trial.container.memory_mb
        else "limit on memory" in str(caught.value)
    )


async def test_a_kill_for_memory_is_not_hidden_by_a_frameworks_timeout(trial):
    """CY-9."""
    running = asyncio.ensure_future(trial.exec(f"{GREEDY}; sleep 1h"))
    await trial.box.exec("until [ -e /met ]; do sleep 0.1; done")
    running.cancel()
    await asyncio.wait([running])
    with pytest.raises(ForkyardError, match="limit on memory|held it up"):
        await trial.exec("true")


@pytest.mark.parametrize("then", ["info", "park", "pause"])
async def test_a_kill_between_two_commands_is_remembered(trial, then):
    """CN-10."""
    await trial.box.exec(GREEDY)
    await getattr(trial.box, then)()
    with pytest.raises(ForkyardError, match="limit on memory"):
        await trial.exec("true")


async def test_a_trial_from_a_snapshot_has_its_own_limits(trial):
    """CZ-5."""
    other = Trial(Container(command=IDLE, memory_mb=2560), {})
    await other.restore((await trial.box.snapshot(ttl=600)).id)
    try:
        assert (await other.exec("cat /sys/fs/cgroup/memory.max")).stdout == f"{2560 << 20}\n"
    finally:
        await other.stop()


async def test_a_disk_that_has_room_again_is_remembered(trial):
    """CN-10."""
    filling = asyncio.ensure_future(trial.exec("fallocate -l 11G /large; sleep 1h; rm /large"))
    await trial.box.exec("until pidof sleep; do :; done")
    await trial.box.info()  # its host takes a sample
    await trial.box.exec("kill $(pidof sleep)")
    with pytest.raises(ForkyardError, match="limit on disk"):
        await filling


IDLE_FILTER = 'exec > >(all=$(cat); sleep 1h; echo -n "$all"); echo written'


@pytest.mark.filterwarnings("ignore:.*cut short")
@pytest.mark.parametrize("grading", [False, True])
@pytest.mark.parametrize("trial", [None, 256], indirect=True)
async def test_a_leftover_with_a_pipe_as_its_input_voids_no_trial(trial, grading):
    """CL-3 and CON-6."""
    result = await trial.exec("true | sleep 1h & echo wrong; exit 1", grading=grading)
    assert (result.exit_code, result.stdout) == (1, "wrong\n") and "may be cut short" in result.stderr
    await trial.check_fair()


@pytest.mark.filterwarnings("ignore:.*cut short")
@pytest.mark.parametrize("trial", [256], indirect=True)
async def test_with_its_limits_set_an_agent_is_told_of_a_cut_output_and_keeps_its_score(trial):
    """CL-3 and BA-8."""
    result = await trial.exec(IDLE_FILTER)
    assert result.exit_code == 0 and "may be cut short" in result.stderr
    await trial.check_fair()
