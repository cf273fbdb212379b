"""Open bugs that give wrong rewards under Harbor and Inspect."""

import asyncio
import contextlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import inspect_ai
import pytest
from harbor_tasks import NATIVE, harbor_run, write_task
from hosts import daemon_of
from inspect_ai.dataset import Sample
from inspect_ai.scorer import includes
from inspect_ai.solver import solver
from inspect_ai.util import sandbox

from forkyard import AsyncClient, Client, ForkyardError

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]

STRICT = ("-c", Path(__file__).parents[2] / "examples/harbor/strict.yaml")


@pytest.fixture(autouse=True)
def slow_agents(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)


def reward(task, provider, *flags, meanwhile=None):
    """Returns one trial's reward if Harbor calls it valid. meanwhile gets its sandbox, once /began exists there."""
    with Client() as yard, ThreadPoolExecutor(1) as thread:
        job = thread.submit(harbor_run, task, task.parent / f"jobs-{time.time_ns()}", provider, *flags)
        while meanwhile and not job.done():
            time.sleep(0.05)
            for info in yard.sandboxes():
                if not any(label.startswith(("e2b.helper", "forkyard.build")) for label in info.labels):
                    with contextlib.suppress(ForkyardError):
                        yard.sandbox(info.id).stat("/began")
                        meanwhile(yard.sandbox(info.id))
                        meanwhile = None
                        break
        (trial,) = job.result()
    error = json.loads((trial.directory / "result.json").read_text())["exception_info"]
    return trial.reward if not error or error["policy"]["has_valid_reward"] else None


def test_passing_ones_own_memory_limit_is_scored(tmp_path):
    solution = "exec python3 -c 'b\"x\" * (1 << 30)'"
    task = write_task(tmp_path / "task", config="[environment]\nmemory_mb = 256\n", solution=solution, check="false")
    assert reward(task, NATIVE, "-a", "oracle") == 0
    assert (got := reward(task, "e2b", "-a", "oracle", *STRICT)) == 0, f"through E2B, the reward is {got}"


@pytest.mark.bug("CL-13", "through E2B, the reward is 0")
def test_a_task_of_several_containers_is_not_scored_as_failed(tmp_path):
    compose = "services: {web: {image: base, command: python3 -m http.server 8000}}"
    task = write_task(tmp_path / "task", files={"docker-compose.yaml": compose}, check="curl -sf web:8000")
    assert reward(task, NATIVE, "-a", "oracle") is None
    assert (got := reward(task, "e2b", "-a", "oracle", *STRICT)) != 0, f"through E2B, the reward is {got}"


def test_a_fault_is_not_scored_through_e2b(cluster, tmp_path):
    def stall(box):
        daemon = daemon_of(cluster, box.info().host)
        os.kill(daemon, signal.SIGSTOP)
        time.sleep(2)
        os.kill(daemon, signal.SIGCONT)

    trial = write_task(tmp_path / "task", check="[ -e /solved ]"), "e2b", "-a", "slow_agents:TwoSteps"
    assert reward(*trial) == 1
    assert (got := reward(*trial, meanwhile=stall)) != 0, f"without strict.yaml, the reward is {got}"


@pytest.mark.parametrize(
    "provider",
    [NATIVE, pytest.param("e2b", marks=pytest.mark.bug("CL-13", "of its 20 s, the reward is 0", sometimes=True))],
)
def test_harbors_own_timeout_after_a_pause_is_not_scored(tmp_path, provider):
    def preempt(box):
        box.pause(hold=True)
        time.sleep(17)
        box.resume()

    task = write_task(tmp_path / "task", config="[agent]\ntimeout_sec = 20\n", check="[ -e /solved ]")
    trial = task, provider, "-a", "slow_agents:Thinker"
    assert reward(*trial) == 1
    assert (got := reward(*trial, meanwhile=preempt)) != 0, f"paused for 17 of its 20 s, the reward is {got}"


def sample_sees(directory, provider, script):
    """Runs one evaluation in this process, and returns what the script prints in its sample."""

    @solver
    def look():
        async def solve(state, generate):
            state.output.completion = (await sandbox().exec(["sh", "-c", script])).stdout.strip()
            return state

        return solve

    task = inspect_ai.Task([Sample(input="-")], solver=look(), sandbox=(provider, str(directory / "Dockerfile")))
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(directory.parent / "logs"), display="none")
    return log.samples[0].output.completion if log.status == "success" else "refused"


@pytest.mark.bug("CL-14", "through E2B, the sample reads hush")
def test_a_sample_cannot_read_an_arg(tmp_path):
    (task := tmp_path / "task").mkdir()
    (task / "Dockerfile").write_text("FROM base\nARG FLAG=hush\nRUN echo $FLAG | sha256sum >/tmp/sum\n")
    assert sample_sees(task, "forkyard", "echo ${FLAG-unset}") == "unset"
    assert (got := sample_sees(task, "e2b", "echo ${FLAG-unset}")) != "hush", f"through E2B, the sample reads {got}"


def test_a_second_run_gets_the_task_as_it_now_is(tmp_path):
    (task := tmp_path / "task").mkdir()
    (task / "Dockerfile").write_text("FROM base\nCOPY data /data\n")
    for run in "first", "second":
        (task / "data").write_text(run)
        assert (got := sample_sees(task, "forkyard", "cat /data")) == run, f"the {run} run reads {got}"


def test_inspects_own_time_limit_after_a_pause_is_not_scored(tmp_path):
    (tmp_path / "task").mkdir()
    (dockerfile := tmp_path / "task/Dockerfile").write_text("FROM base\n")

    def score(paused):
        @solver
        def think():
            async def solve(state, generate):
                async with AsyncClient() as yard:
                    ids = [info.id for info in await yard.sandboxes()]
                    await yard.pause(ids, hold=True)
                    await asyncio.sleep(paused)
                    await yard.resume(ids)
                await sandbox().exec(["true"])
                await asyncio.sleep(4)
                state.output.completion = "solved"
                return state

            return solve

        samples, where = [Sample(input="-", target="solved")], ("forkyard", str(dockerfile))
        task = inspect_ai.Task(samples, solver=think(), scorer=includes(), sandbox=where, time_limit=10)
        (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path / "logs"), display="none")
        return None if log.samples[0].error else log.samples[0].scores["includes"].value

    assert score(paused=0) == "C"
    assert (got := score(paused=8)) != "I", f"paused for 8 of its 10 s, the score is {got}"


@pytest.mark.parametrize(
    "cleanup", [True, pytest.param(False, marks=pytest.mark.bug("TK-16", "after a fault that was caught, 1 is scored"))]
)
def test_a_fault_that_the_solver_has_caught_is_not_scored(tmp_path, cleanup):
    @solver
    def catch():
        async def solve(state, generate):
            async with AsyncClient() as yard:
                await yard.destroy([(await sandbox().connection()).container])
            with contextlib.suppress(ForkyardError):
                await sandbox().exec(["true"])
            return state

        return solve

    task = inspect_ai.Task([Sample(input="-", target="solved")], solver=catch(), scorer=includes(), sandbox="forkyard")
    options = {"display": "none", "fail_on_error": False, "sandbox_cleanup": cleanup}
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), **options)
    scored = sum(score.scored_samples for score in log.results.scores)
    assert scored == 0, f"after a fault that was caught, {scored} is scored"
