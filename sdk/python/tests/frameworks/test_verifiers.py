"""These have a cluster and a network of their own, in which `base` has the wheels that verifiers would download."""

import asyncio
import contextlib
import runpy
import sys
import time
from pathlib import Path

import pytest
import verifiers.v1 as vf
from bugs.rig import Cluster
from preemption import TIMED, preempting
from verifiers.v1.errors import SandboxError
from verifiers.v1.restore import LIVE, save_all
from verifiers.v1.runtimes import Program, provision_runtime

from forkyard import AsyncClient, Client, ForkyardError
from forkyard._container import Trial
from forkyard.verifiers import ForkyardBackend, ForkyardConfig, _await_program

pytestmark = pytest.mark.timeout(900)

ADDRESS = "192.0.2.10"
TRAINER = f"{ADDRESS}:8000"
EXAMPLE = runpy.run_path(str(Path(__file__).parents[2] / "examples/verifiers/rollouts.py"))
OFFLINE = {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": "/wheels", "UV_DEFAULT_INDEX": "/wheels", "UV_FIND_LINKS": "/wheels"}


@pytest.fixture(scope="module", autouse=True)
def cluster():
    with contextlib.closing(Cluster()) as own:
        own.own_network(ADDRESS)
        with own.start("--allow", TRAINER, memory="4GiB").create("base", env=OFFLINE) as box:
            box.upload(Path(sys.prefix, "wheels"), "/wheels")
            box.snapshot().publish("base")
        yield own


def test_page(cluster, run_page, model):
    replies = [{"command": "echo 'world!' >>hello.txt"}, "Done."]
    output = run_page("verifiers.md", MODEL_URL=model(replies.__getitem__), TRAINER=TRAINER)
    assert output.splitlines() == ["reward 1.0 errors []"] * 4
    assert cluster.yard.sandboxes() == []


async def test_a_checkpoint_goes_on_in_a_fork(model, monkeypatch):
    """CF-7. The harness calls the model as soon as it is in the fork, and its relay gets the new token late."""
    wait = "echo 'world!' >>hello.txt; id=$(domainname); touch /began; until [ $id != $(domainname) ]"
    replies = [{"command": f"{wait}; do sleep 0.1; done"}, "Done."]
    start = ForkyardBackend.start

    async def start_slowly(self):
        assert self.config.snapshot, "the rollout has begun afresh"
        await start(self)
        await asyncio.sleep(3)

    async with EXAMPLE["server_at"](TRAINER) as server, AsyncClient() as yard:
        agent = vf.Agent(EXAMPLE["agent_config"](model(replies.__getitem__), checkpoint={}), interception=server)
        first = asyncio.ensure_future(agent.run(EXAMPLE["TASK"]))
        while not (forks := [box for box in await yard.sandboxes() if box.parent]):
            assert not first.done(), first.result().errors
            await asyncio.sleep(0.1)
        await yard.sandbox(forks[0].id).exec("until [ -e /began ]; do sleep 0.1; done")
        (saved,) = await save_all()
        first.cancel()
        await asyncio.wait([first])
        monkeypatch.setattr(ForkyardBackend, "start", start_slowly)
        trace = await agent.run(EXAMPLE["TASK"], restore=saved)
        assert (trace.reward, trace.errors) == (1, [])


async def test_calls():
    setup = "cat /proc/sys/kernel/random/uuid >once; sleep 9999 >/dev/null 2>&1 &"
    given = {"type": "custom", "import_path": "forkyard.verifiers.ForkyardBackend", "setup": setup, "memory": 0.5}
    config = vf.AgentConfig(runtime=given).runtime
    async with provision_runtime(config, env={"A": "1"}) as runtime, provision_runtime(config) as sibling:
        assert await runtime.read("once") == await sibling.read("/app/once")
        result = await runtime.run(
            ["sh", "-c", "pidof -q sleep && echo $A $B && cat /sys/fs/cgroup/memory.max"], {"B": "2"}
        )
        assert result.stdout == f"1 2\n{512 << 20}\n"
        assert (await runtime.run(["nothing"], {})).exit_code == 127

        data = bytes(range(256)) * 40_000
        await runtime.write("new/data", data)
        assert await runtime.read("new/data") == data
        for call in runtime.read("new/data", 9), sibling.read("new/data"), runtime.with_user("nobody").write("/x", b""):
            with pytest.raises(SandboxError):
                await call

        cat = await runtime.exec(["cat"], {})
        await cat.write(b"echo")
        assert (await anext(cat.stdout), await cat.poll()) == (b"echo", None)
        await cat.terminate()
        assert await cat.wait() == 143


async def test_a_rollout_that_has_met_a_fault_cannot_be_scored():
    async with provision_runtime(ForkyardConfig()) as runtime, AsyncClient() as yard:
        box = yard.sandbox(runtime.info.id)
        overdue = asyncio.ensure_future(runtime.run(["sh", "-c", "touch /began; sleep 9999"], {}))
        await box.exec("until [ -e /began ]; do sleep 0.05; done")
        await box.pause()
        overdue.cancel()  # as a timeout of verifiers' own does, which has run on meanwhile
        await asyncio.wait([overdue])
        for call in runtime.run(["true"], {}), runtime.read("/began"):
            with pytest.raises(SandboxError, match="after the cluster had paused it"):
                await call


class Question(vf.Task[vf.TaskData]):
    @vf.reward
    async def needs_no_sandbox(self) -> float:
        return 0.5


@pytest.mark.parametrize("pauses", [False, True])
async def test_a_timeout_is_scored_only_without_a_pause(model, pauses):
    """CN-12."""
    async with EXAMPLE["server_at"](TRAINER) as server, AsyncClient() as yard:
        url = model(lambda _: {"command": "touch /began; sleep 9999"})
        agent = vf.Agent(EXAMPLE["agent_config"](url, timeout={"rollout": 9999}), interception=server)
        running = asyncio.ensure_future(agent.run(Question(vf.TaskData(prompt="Wait."))))
        while not (forks := [box for box in await yard.sandboxes() if box.parent]):
            assert not running.done(), running.result().errors
            await asyncio.sleep(0.1)
        box = yard.sandbox(forks[0].id)
        await box.exec("until [ -e /began ]; do sleep 0.1; done")
        if pauses:
            await box.pause(hold=True)
        (rollout,) = LIVE
        rollout.runtime.backend._trial._timed_from -= 9999  # its time is now up
        rollout.deadline_at = 0
        rollout._deadline.reschedule(0)
        trace = await running
        want = (0, False, ["SandboxError"]) if pauses else (0.5, True, [])
        assert (trace.reward, trace.ok, [error.type for error in trace.errors]) == want


@pytest.mark.parametrize(
    ("limit", "script"),
    [
        ("memory", "python3 -c 'b\"x\" * (2300 << 20)'; true"),
        ("disk", "fallocate -l 11G /large; true"),
    ],
)
async def test_a_limit_that_the_task_has_not_set_is_not_scored(limit, script):
    """CN-10. All providers share this."""
    async with provision_runtime(ForkyardConfig()) as runtime:
        for argv in ["sh", "-c", script], ["true"]:
            with pytest.raises(SandboxError, match=f"limit on {limit}, where its task sets none"):
                await runtime.run(argv, {})


async def test_a_task_that_sets_its_limits_leaves_no_way_out():
    """BA-8."""
    async with provision_runtime(ForkyardConfig(memory=1, disk=1)) as runtime:
        assert (await runtime.run(["yes"], {})).exit_code == 137


async def test_a_harness_that_meets_a_default_limit_on_output_is_not_scored():
    """CI-14. A small limit stands for the default."""

    async def run_program(box):
        request = {"target": box._target("k"), "argv": ["yes"], "maxOutput": 1000, "background": True}
        async for _ in box._transport.stream("Guest/Exec", request):
            pass
        return await _await_program(box.command("k"), Program())

    async with provision_runtime(ForkyardConfig()) as runtime:
        with pytest.raises(ForkyardError, match="limit on output, where its task sets none"):
            await runtime.backend._trial.as_docker(run_program)


def test_rules_that_it_cannot_keep_are_refused():
    for rules in {"block": ["example.org"]}, {"allow": ["https://example.org"]}, {"allow": ["example.org:443"]}:
        with pytest.raises(ValueError, match="Forkyard does not support"):
            ForkyardConfig(**rules)


@pytest.mark.parametrize("pauses", [False, True])
async def test_in_a_borrowed_runtime_a_timeout_between_calls_is_scored_only_without_a_pause(model, pauses):
    """CN-12."""

    class Slow(Question):
        async def finalize(self, runtime):
            runtime.backend._trial._timed_from -= 9999  # so that a busy machine is no excuse
            if pauses:
                with Client() as yard:  # which no timeout cuts short
                    yard.sandbox(runtime.info.id).pause(hold=True)
                    yard.sandbox(runtime.info.id).resume()
            await asyncio.sleep(9999)

    config = EXAMPLE["agent_config"](model(lambda _: "Done."), timeout={"finalize": 0.1})
    async with EXAMPLE["server_at"](TRAINER) as server:
        async with provision_runtime(config.runtime) as runtime:
            trace = await vf.Agent(config, interception=server).run(Slow(vf.TaskData(prompt="Wait.")), runtime=runtime)
        want = (0, False, ["SandboxError"]) if pauses else (0.5, True, [])
        assert (trace.reward, trace.ok, [error.type for error in trace.errors]) == want


class Timed(vf.Task[vf.TaskData]):
    @vf.reward
    async def in_time(self, runtime: vf.Runtime) -> float:
        with contextlib.suppress(SandboxError):  # as a careless reward does
            return float((await runtime.run(["sh", "-c", TIMED], {})).exit_code == 0)
        return 0.0


@pytest.mark.parametrize(
    ("mode", "pauses", "reward", "errors"),
    [("shared", 1, 1, []), ("shared", 3, 0, ["SandboxError"]), ("isolated", 3, 1, [])],
)
async def test_a_reward_that_has_lost_time_runs_again_or_is_not_scored(cluster, model, mode, pauses, reward, errors):
    """After the provider's three attempts, verifiers itself repeats an isolated grader."""
    config = EXAMPLE["agent_config"](model(lambda _: "Done."), scoring={"mode": mode})
    async with EXAMPLE["server_at"](TRAINER) as server:
        with preempting(pauses):
            trace = await vf.Agent(config, interception=server).run(Timed(vf.TaskData(prompt="Wait.")))
    assert (trace.reward, trace.ok, [error.type for error in trace.errors]) == (reward, not errors, errors)
    assert cluster.yard.sandboxes() == []


async def test_an_agents_command_has_no_bound_on_lost_time():
    async with provision_runtime(ForkyardConfig()) as runtime:
        with preempting(1):
            assert (await runtime.run(["sh", "-c", TIMED], {})).exit_code == 1


@pytest.mark.parametrize("mode", ["shared", "isolated"])
async def test_a_scoring_timeout_after_a_retry_is_not_scored(model, monkeypatch, mode):
    limits, timeout_at = [], asyncio.timeout_at

    def noting(deadline):
        limits.append(timeout_at(deadline))
        return limits[-1]

    monkeypatch.setattr(asyncio, "timeout_at", noting)

    class OutOfTime(vf.Task[vf.TaskData]):
        @vf.reward
        async def judged(self, runtime: vf.Runtime) -> float:
            await runtime.run(["sh", "-c", TIMED], {})
            runtime.backend._trial._timed_from -= 9999  # so that only the retry can be an excuse
            distant = asyncio.get_running_loop().time() + 90_000
            [limit for limit in limits if (limit.when() or 0) > distant][-1].reschedule(0)  # its time is now up
            await asyncio.sleep(9999)

    config = EXAMPLE["agent_config"](model(lambda _: "Done."), scoring={"mode": mode}, timeout={"scoring": 99_999})
    async with EXAMPLE["server_at"](TRAINER) as server:
        with preempting(1):
            trace = await vf.Agent(config, interception=server).run(OutOfTime(vf.TaskData(prompt="Wait.")))
    assert (trace.ok, [error.type for error in trace.errors]) == (False, ["SandboxError"])


@pytest.fixture
def use_up(monkeypatch):
    """Returns a function that makes the latest of verifiers' time limits of over 90,000 s expire."""
    limits, timeout_at = [], asyncio.timeout_at

    def noting(deadline):
        limits.append(timeout_at(deadline))
        return limits[-1]

    def expire():
        distant = asyncio.get_running_loop().time() + 90_000
        [limit for limit in limits if (limit.when() or 0) > distant][-1].reschedule(0)

    monkeypatch.setattr(asyncio, "timeout_at", noting)
    return expire


@pytest.mark.parametrize("wait", ["start", "write", "between calls", "the task's own"])
async def test_a_graders_staging_that_runs_out_of_time_is_scored_only_by_its_own_doing(
    model, monkeypatch, use_up, wait
):
    """CON-4."""
    fork_from, forks = Trial._fork_from, []

    async def queued(trial, snapshot):
        forks.append(trial)
        if len(forks) == 2 and wait == "start":
            use_up()
            await asyncio.sleep(9999)
        await fork_from(trial, snapshot)

    class Staged(Question):
        async def stage_verifier(self, trace, runtime):
            trial = runtime.backend._trial
            trial._timed_from -= 9999  # so that a busy machine is no excuse
            if wait != "the task's own":
                await trial.box.pause(hold=True)
            use_up()
            await (runtime.write("/expected", b"42") if wait == "write" else asyncio.sleep(9999))

    monkeypatch.setattr(Trial, "_fork_from", queued)
    scoring = {"mode": "isolated", "retries": {"max_retries": 0}}
    config = EXAMPLE["agent_config"](model(lambda _: "Done."), scoring=scoring, timeout={"scoring": 99_999})
    async with EXAMPLE["server_at"](TRAINER) as server:
        trace = await vf.Agent(config, interception=server).run(Staged(vf.TaskData(prompt="Wait.")))
    want = (True, []) if wait == "the task's own" else (False, ["SandboxError"])
    assert (trace.stop_condition, trace.ok, [error.type for error in trace.errors]) == ("scoring_timeout", *want)


@pytest.mark.parametrize("pauses", [False, True])
async def test_with_an_isolated_grader_an_agents_timeout_is_scored_only_without_a_pause(model, pauses):
    """CON-9."""

    class Late(Question):
        async def finalize(self, trace, runtime):
            trial = runtime.backend._trial
            trial._timed_from -= 9999
            if pauses:
                await trial.box.pause()
                await trial.box.resume()
            trace.record_timeout("agent")  # as one that has cancelled no call

    config = EXAMPLE["agent_config"](model(lambda _: "Done."), scoring={"mode": "isolated"})
    async with EXAMPLE["server_at"](TRAINER) as server:
        trace = await vf.Agent(config, interception=server).run(Late(vf.TaskData(prompt="Wait.")))
    want = (0, False, ["SandboxError"]) if pauses else (0.5, True, [])
    assert (trace.reward, trace.ok, [error.type for error in trace.errors]) == want


async def test_a_graders_wait_does_not_void_an_earlier_timeout(model):
    """UCN-1."""

    class Queued(vf.Task[vf.TaskData]):
        async def finalize(self, runtime):
            runtime.backend._trial._timed_from -= 9999  # so that a busy machine is no excuse
            await asyncio.sleep(9999)

        @vf.reward
        async def right(self, runtime: vf.Runtime) -> float:
            result = await runtime.run(["true"], {})
            runtime.backend._trial._delays.waited_since(time.monotonic() - 5)  # as for its turn
            return float(result.exit_code == 0)

    config = EXAMPLE["agent_config"](model(lambda _: "Done."), timeout={"finalize": 0.1})
    async with EXAMPLE["server_at"](TRAINER) as server:
        trace = await vf.Agent(config, interception=server).run(Queued(vf.TaskData(prompt="Wait.")))
    assert (trace.is_timeout, trace.reward, trace.errors) == (True, 1, [])
