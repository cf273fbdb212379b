"""Open bugs that give wrong rewards under Harbor and Inspect."""

import asyncio
import contextlib
import json
import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import inspect_ai
import pytest
from bugs.rig import Cluster, background
from harbor_tasks import NATIVE, harbor_run, write_task
from hosts import daemon_of
from inspect_ai.dataset import Sample
from inspect_ai.log import transcript
from inspect_ai.scorer import Score, includes, scorer
from inspect_ai.solver import solver
from inspect_ai.util import sandbox
from link import Link

from forkyard import AsyncClient, Client, ForkyardError

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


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


def test_a_task_of_several_containers_is_not_scored_as_failed(tmp_path):
    compose = "services: {web: {image: base, command: python3 -m http.server 8000}}"
    task = write_task(
        tmp_path / "task",
        files={"docker-compose.yaml": compose},
        check="curl -sf --retry 60 --retry-connrefused web:8000",
    )
    assert reward(task, NATIVE, "-a", "oracle") == 1


def test_harbors_own_timeout_after_a_pause_is_not_scored(tmp_path):
    def preempt(box):
        box.pause(hold=True)
        time.sleep(17)
        box.resume()

    task = write_task(tmp_path / "task", config="[agent]\ntimeout_sec = 20\n", check="[ -e /solved ]")
    trial = task, NATIVE, "-a", "slow_agents:Thinker"
    assert reward(*trial) == 1
    assert (got := reward(*trial, meanwhile=preempt)) != 0, f"paused for 17 of its 20 s, the reward is {got}"


def sample_sees(directory, provider, script, file="Dockerfile"):
    """Runs one evaluation in this process, and returns what the script prints in its sample."""

    @solver
    def look():
        async def solve(state, generate):
            state.output.completion = (await sandbox().exec(["sh", "-c", script])).stdout.strip()
            return state

        return solve

    task = inspect_ai.Task([Sample(input="-")], solver=look(), sandbox=(provider, str(directory / file)))
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(directory.parent / "logs"), display="none")
    return log.samples[0].output.completion if log.status == "success" else "refused"


def test_a_sample_cannot_read_an_arg(tmp_path):
    (task := tmp_path / "task").mkdir()
    (task / "Dockerfile").write_text("FROM base\nARG FLAG=hush\nRUN echo $FLAG | sha256sum >/tmp/sum\n")
    assert sample_sees(task, "forkyard", "echo ${FLAG-unset}") == "unset"


def test_a_lost_sandbox_is_no_timeout_to_a_scorer(cluster, tmp_path):
    (tmp_path / "task").mkdir()
    (dockerfile := tmp_path / "task/Dockerfile").write_text("FROM base\n")

    async def lose():
        async with AsyncClient() as yard:
            for host in {info.host for info in await yard.sandboxes() if info.host}:
                os.kill(daemon_of(cluster, host), signal.SIGKILL)
            while any(info.state == "live" for info in await yard.sandboxes()):  # noqa: ASYNC110
                await asyncio.sleep(0.2)

    def score(lost):
        @scorer(metrics=[])
        def verify():
            async def run_tests(state, target):
                await sandbox().exec(["true"])
                if lost:
                    await lose()
                try:
                    return Score(value="C" if (await sandbox().exec(["true"], timeout=60)).success else "I")
                except TimeoutError:  # as HumanEval's scorer does
                    return Score(value="I")

            return run_tests

        task = inspect_ai.Task([Sample(input="-")], scorer=verify(), sandbox=("forkyard", str(dockerfile)))
        (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path / "logs"), display="none")
        return None if log.samples[0].error else log.samples[0].scores["verify"].value

    assert score(lost=False) == "C"
    assert (got := score(lost=True)) != "I", f"after its host has died, the score is {got}"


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


@pytest.mark.parametrize("cleanup", [True, False])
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
    scored = sum(score.scored_samples for score in log.results.scores) if log.results else 0
    assert cleanup or "FORKYARD_KEEP_SANDBOXES" in log.samples[0].error.message
    assert scored == 0, f"after a fault that was caught, {scored} is scored"


@pytest.mark.parametrize("agent", ["Commander", "Uploader"])
def test_harbors_own_timeout_after_a_call_that_has_waited_is_not_scored(cluster, tmp_path, agent):
    def stall(box):
        daemon = daemon_of(cluster, box.info().host)
        time.sleep(1.5)
        os.kill(daemon, signal.SIGSTOP)
        time.sleep(3.5)  # within its term
        os.kill(daemon, signal.SIGCONT)

    task = write_task(tmp_path / "task", config="[agent]\ntimeout_sec = 7\n", check="[ -e /solved ]")
    trial = task, NATIVE, "-a", f"slow_agents:{agent}"
    assert reward(*trial) == 1
    assert (got := reward(*trial, meanwhile=stall)) != 0, f"held up for 3 of its 7 s, the reward is {got}"


def test_a_sandbox_earns_no_excuse_by_delaying_a_download(tmp_path):
    task = write_task(tmp_path / "task", config="[agent]\ntimeout_sec = 12\n", check="[ -e /solved ]")
    assert reward(task, NATIVE, "-a", "slow_agents:Downloader") == 0
    assert (got := reward(task, NATIVE, "-a", "slow_agents:Leaser")) == 0, f"with a lease, the reward is {got}"


def test_a_scorer_reads_a_file_though_the_working_directory_is_gone(tmp_path):
    (tmp_path / "task").mkdir()
    (dockerfile := tmp_path / "task/Dockerfile").write_text("FROM base\nWORKDIR /app\n")

    @scorer(metrics=[])
    def answered():
        async def score(state, target):
            return Score(value=await sandbox().read_file("/answer"))

        return score

    def result(script):
        @solver
        def act():
            async def solve(state, generate):
                await sandbox().exec(["sh", "-c", script])
                return state

            return solve

        task = inspect_ai.Task(
            [Sample(input="-")], solver=act(), scorer=answered(), sandbox=("forkyard", str(dockerfile))
        )
        (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path / "logs"), display="none")
        return log.samples[0].error.message if log.samples[0].error else log.samples[0].scores["answered"].value

    assert result("printf I >/answer") == "I"
    assert (got := result("printf I >/answer; rmdir /app")) == "I", f"without its directory, the sample gives: {got}"


def test_a_compose_files_limit_on_processes_is_kept_or_refused(tmp_path):
    (tmp_path / "task").mkdir()
    compose = "services: {default: {image: base, deploy: {resources: {limits: {pids: 10}}}}}"
    (tmp_path / "task/compose.yaml").write_text(compose)
    script = "for i in $(seq 30); do sleep 5 >/dev/null 2>&1 & done; echo started"
    assert sample_sees(tmp_path / "task", "forkyard", script, "compose.yaml") != "started", (
        "a limit on processes is ignored"
    )


@pytest.mark.parametrize("bounded", ["0", "1"])
def test_a_fault_in_a_long_sample_is_not_scored(tmp_path, monkeypatch, bounded):
    monkeypatch.setenv("INSPECT_TRANSCRIPT_BOUNDED", bounded)

    @solver
    def catch():
        async def solve(state, generate):
            for event in range(300):
                transcript().info(event)
            async with AsyncClient() as yard:
                await yard.destroy([(await sandbox().connection()).container])
            with contextlib.suppress(ForkyardError):
                await sandbox().exec(["true"])
            return state

        return solve

    task = inspect_ai.Task([Sample(input="-", target="solved")], solver=catch(), scorer=includes(), sandbox="forkyard")
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none", fail_on_error=False)
    scored = sum(score.scored_samples for score in log.results.scores)
    assert scored == 0, f"after a fault in a long sample, {scored} is scored"


@pytest.fixture
def link():
    """The way to the only host of a cluster of the test's own."""
    with contextlib.closing(Cluster()) as own:
        own.start()
        own.add_host("--listen", (link := Link()).back, "--advertise", link.front)
        own.cli("drain", "host0")
        yield link


@pytest.mark.parametrize("seconds", [14, 9])
def test_harbors_own_timeout_after_the_host_is_cut_from_the_gateway_is_not_scored(link, tmp_path, seconds):
    """The cut ends after the timeout, or before it."""

    def cut(_):
        time.sleep(0.5)
        link.cut(seconds)

    task = write_task(tmp_path / "task", config="[agent]\ntimeout_sec = 12\n", check="[ -e /solved ]")
    trial = task, NATIVE, "-a", "slow_agents:Waiter"
    assert reward(*trial) == 1
    assert (got := reward(*trial, meanwhile=cut)) != 0, f"with its host cut off, the reward is {got}"


def test_inspects_own_time_limit_after_the_host_is_cut_from_the_gateway_is_not_scored(link, tmp_path):
    def score(seconds):
        @solver
        def work():
            async def solve(state, generate):
                asyncio.get_running_loop().call_later(1, background, link.cut, seconds)
                await sandbox().exec(["sleep", "3"])
                state.output.completion = "solved"
                return state

            return solve

        samples = [Sample(input="-", target="solved")]
        task = inspect_ai.Task(samples, solver=work(), scorer=includes(), sandbox="forkyard", time_limit=8)
        (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none")
        return None if log.samples[0].error else log.samples[0].scores["includes"].value

    assert score(0) == "C"
    assert (got := score(9)) != "I", f"with its host cut off, the score is {got}"


def test_a_separate_verifier_sees_which_artifact_is_newer(tmp_path):
    """The answer is an edit of a source file. The verifier builds it, as make does, if the program is older."""
    build = "echo wrong >main.c && touch $(seq -f object%g 20) && cp main.c program"
    task = write_task(
        tmp_path / "task",
        config='artifacts = ["/app"]\n[verifier]\nenvironment_mode = "separate"\n',
        dockerfile=f"FROM base\nRUN mkdir /app && cd /app && {build}\n",
        solution="sleep 2; echo right >/app/main.c",
        check="cd /app; if [ main.c -nt program ]; then cp main.c program; fi; grep right program",
    )
    assert (got := reward(task, NATIVE, "-a", "oracle")) == 1, f"with our provider, the reward is {got}"


@pytest.mark.parametrize(
    ("artifact", "edit", "is_stale"),
    [
        ("/app/main.c", "echo right >/app/main.c", "[ main.c -nt program ]"),
        ("/app", "mkdir /app/d; sleep 0.1; echo right >/app/main.c", "[ main.c -nt d ]"),
    ],
    ids=["than the verifier's own program", "than a directory"],
)
def test_a_separate_verifier_sees_that_an_edit_is_newer(tmp_path, artifact, edit, is_stale):
    """The verifier's image is built only after the edit."""
    task = write_task(
        tmp_path / "task",
        config=f'artifacts = ["{artifact}"]\n[verifier]\nenvironment_mode = "separate"\n',
        dockerfile="FROM base\nRUN mkdir /app && echo wrong >/app/main.c\n",
        solution=edit,
        check=f"cd /app; if {is_stale}; then cp main.c program; fi; grep right program",
    )
    build = f"mkdir /app && echo wrong {uuid.uuid4()} | tee /app/main.c >/app/program"
    (task / "tests/Dockerfile").write_text(f"FROM base\nRUN {build}\nCOPY --chmod=755 test.sh /tests/\n")
    assert reward(task, NATIVE, "-a", "oracle") == 1
