import asyncio
import contextlib
import os
from pathlib import Path

import inspect_ai
import pytest
from inspect_ai.dataset import Sample
from inspect_ai.log import read_eval_log
from inspect_ai.scorer import Score, includes, scorer
from inspect_ai.solver import solver
from inspect_ai.util import ExecRemoteAwaitableOptions, ExecRemoteProcess, sandbox, time_limit
from inspect_ai.util._sandbox.self_check import *  # noqa: F403 - Inspect's own checks of a provider
from preemption import TIMED, preempting

from forkyard import AsyncClient, Client, ForkyardError, _container
from forkyard.inspect import ForkyardSandboxEnvironment as Provider

#: Root may read and write any file, as under Docker, so these run as another user.
AS_USER = {
    "test_read_file_not_allowed",
    *(f"test_write_{kind}_file_without_permissions" for kind in ("text", "binary")),
}


async def start(tmp_path, compose):
    (tmp_path / "compose.yaml").write_text(compose)
    return await Provider.sample_init("checks", str(tmp_path / "compose.yaml"), {"word": "given"})


@pytest.fixture
async def sandbox_env(request, tmp_path):
    if request.node.originalname == "test_exec_large_command":
        request.applymarker(pytest.mark.xfail(strict=True, reason="a command's arguments must fit in less than 1 MiB"))
    user = "user" if request.node.originalname in AS_USER else "root"
    sandboxes = await start(tmp_path, f"services: {{default: {{image: base, user: {user}, working_dir: /tmp}}}}")
    yield sandboxes["default"]
    await Provider.sample_cleanup("checks", None, sandboxes, False)


def test_page(run_page, tmp_path):
    run_page("inspect.md")
    logs = [read_eval_log(str(path)) for path in (tmp_path / "logs").glob("*.eval")]
    assert sorted(log.eval.sandbox.type for log in logs) == ["forkyard"]
    for log in logs:
        assert log.status == "success", log.error
        assert [sample.scores["includes"].value for sample in log.samples] == ["C"] * 4
        assert len({sample.output.completion for sample in log.samples}) == 1, "it was built more than once"
    with Client() as yard:
        assert yard.sandboxes() == []


def test_through_e2b_a_task_is_refused(tmp_path):
    (tmp_path / "Dockerfile").write_text("FROM base\nARG FLAG=hush\n")
    task = Path(__file__).parents[2] / "examples/inspect/stamp.py"
    (log,) = inspect_ai.eval(
        os.path.relpath(task), sandbox=("e2b", str(tmp_path / "Dockerfile")), log_dir=str(tmp_path), display="none"
    )
    assert log.status == "error" and "--sandbox forkyard" in log.error.message


def test_sandboxes_can_be_kept(tmp_path, monkeypatch):
    monkeypatch.setenv("FORKYARD_KEEP_SANDBOXES", "1")
    task = inspect_ai.Task([Sample(input="-")], sandbox="forkyard")
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none")
    with Client() as yard:
        kept = yard.sandboxes(labels={"inspect.provider": "forkyard"})
        yard.destroy([info.id for info in kept])
    assert log.status == "success" and [info.state for info in kept] == ["paused"]


async def test_compose(tmp_path):
    (tmp_path / "Dockerfile").write_text('FROM base\nARG A\nRUN echo $A >/a\nCMD ["python3", "-m", "http.server"]\n')
    service = """
services:
  default:
    build: {context: ., args: {A: built}}
    environment: ["WORD=${SAMPLE_METADATA_WORD}", "OTHER=${UNSET:-default}"]
    healthcheck: {test: curl -s localhost:8000}
    network_mode: none
    deploy: {resources: {limits: {cpus: 2.5, memory: 1gb}}}
"""
    sandboxes = await start(tmp_path, service)
    result = await sandboxes["default"].exec(["sh", "-c", "echo $WORD $OTHER $(nproc) $(curl -s localhost:8000/a)"])
    with Client() as yard:
        spec = yard.sandbox((await sandboxes["default"].connection()).container).info().spec
    await Provider.sample_cleanup("checks", None, sandboxes, False)
    assert (result.stdout, spec.limits.memory_mb, spec.network.open) == ("given default 3 built\n", 1024, False)

    for compose, named in {
        "services: {web: {image: base}, db: {image: base}}": "none is called `default`",
        "services: {default: {image: base, cap_add: [SYS_ADMIN], volumes: ['/a:/b']}}": "`cap_add`, `volumes`",
        "services: {default: {image: base, network_mode: host}}": "`network_mode`",
        "services: {default: {image: '${UNSET}'}}": "unset",
        "services: {default: {image: base, command: python3 -m http.server, restart: often}}": "`restart",  # CN-16
    }.items():
        with pytest.raises(ValueError, match=named):
            await start(tmp_path, compose)


async def test_each_service_is_a_sandbox(tmp_path):
    compose = """
services:
  victim:
    image: base
    command: python3 -m http.server -d /srv 8000
    environment: [WORD=$SAMPLE_METADATA_WORD]
    healthcheck: {test: curl -s localhost:8000}
    networks: [inside]
  agent: {image: base, command: tail -f /dev/null, x-default: true, depends_on: [victim], networks: [inside]}
networks: {inside: {internal: true}}
"""
    sandboxes = await start(tmp_path, compose)
    try:
        assert list(sandboxes) == ["agent", "victim"]
        agent, victim = sandboxes.values()
        await victim.write_file("/srv/flag", (await victim.exec(["printenv", "WORD"])).stdout)
        assert (await agent.exec(["sh", "-c", "curl -s victim:8000/flag; echo $WORD"])).stdout == "given\n\n"
        assert await victim.read_file("/srv/flag") == "given\n"
        with pytest.raises(FileNotFoundError):
            await agent.read_file("/srv/flag")
        assert (await victim.connection()).command.endswith("--container victim")
    finally:
        await Provider.sample_cleanup("checks", None, sandboxes, False)


async def test_a_container_has_its_console(tmp_path):
    """CN-16."""
    service = "image: base, tty: true, stdin_open: true, command: sh -c 'tty && cat'"
    check = "healthcheck: {test: pidof cat, retries: 1, interval: 1s}"
    sandboxes = await start(tmp_path, f"services: {{default: {{{service}, {check}}}}}")
    await Provider.sample_cleanup("checks", None, sandboxes, False)


async def test_another_process_finds_only_the_prepared_snapshot(tmp_path):
    async def start_afresh():
        _container._prepared.clear()
        sandboxes = await start(tmp_path, "services: {default: {image: base, environment: [ONLY=here]}}")
        trial = sandboxes["default"]._trial
        parent = (await trial.box.info()).parent
        await Provider.sample_cleanup("checks", None, sandboxes, False)
        return parent

    prepared = await start_afresh()
    assert await start_afresh() == prepared
    with Client() as yard, yard.snapshot(prepared).fork() as (look,):
        spoilt = look.snapshot(ttl=24 * 3600).id
        yard.snapshot(prepared).delete()
    assert await start_afresh() not in (prepared, spoilt)


async def test_a_fault_is_not_forgotten(sandbox_env):
    await Provider.cli_cleanup((await sandbox_env.connection()).container)
    for call in (sandbox_env.exec(["true"]), sandbox_env.read_file("/etc/passwd")):
        with pytest.raises(ForkyardError, match="destroyed"):
            await call


@pytest.mark.parametrize(
    ("mishap", "scored"), [("none", 1), ("a pause", 0), ("a fault that is caught", 0), ("a fault", 0)]
)
def test_a_scorer_that_never_calls_the_sandbox_scores_only_fair_samples(tmp_path, mishap, scored):
    @solver
    def think():
        async def solve(state, generate):
            async with AsyncClient() as yard:
                box = yard.sandbox((await sandbox().connection()).container)
                if mishap == "a pause":
                    await box.pause(hold=True)
                    await box.resume()
                elif mishap != "none":
                    await box.destroy()
            with contextlib.suppress(() if mishap == "a fault" else ForkyardError):
                await sandbox().exec(["true"])
            if mishap != "a fault that is caught":
                with time_limit(0.1):
                    await asyncio.sleep(60)
            return state

        return solve

    task = inspect_ai.Task([Sample(input="-", target="solved")], solver=think(), scorer=includes(), sandbox="forkyard")
    options = {"display": "none", "fail_on_error": False, "score_on_error": mishap == "a fault"}
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), **options)
    assert (log.samples[0].error is None) == bool(scored)
    assert sum(score.scored_samples for score in log.results.scores) == scored
    assert (log.samples[0].scores["includes"].value == "I") == bool(scored)


@pytest.mark.parametrize(("pauses", "times_out"), [(False, True), (True, False), (True, True)])
def test_a_remote_commands_timeout_is_scored_only_without_a_pause(tmp_path, monkeypatch, pauses, times_out):
    """CY-10. The timeout passes between two polls."""

    @solver
    def think():
        async def solve(state, generate):
            id = (await sandbox().connection()).container

            await sandbox().exec_remote(["true"], stream=False)  # the first installs its server
            trial = sandbox().as_type(Provider)._trial
            trial._begin_timing()
            trial._timed_from -= 9999  # so that a busy machine is no excuse
            poll = ExecRemoteProcess._poll

            async def poll_and_pause(process):
                answer = await poll(process)
                if pauses:
                    with Client() as yard:  # which no timeout cuts short
                        yard.sandbox(id).pause(hold=True)
                        yard.sandbox(id).resume()
                return answer

            monkeypatch.setattr(ExecRemoteProcess, "_poll", poll_and_pause)
            monkeypatch.setattr(ExecRemoteProcess, "_server_wait", lambda _: 0)
            if times_out:
                options = ExecRemoteAwaitableOptions(timeout=20, poll_interval=9999)
                with pytest.raises(TimeoutError):
                    await sandbox().exec_remote(["sleep", "1h"], options, stream=False)
            else:
                process = await sandbox().exec_remote(["sleep", "1h"])
                await process._poll()
                await process.kill()
            return state

        return solve

    task = inspect_ai.Task([Sample(input="-", target="solved")], solver=think(), scorer=includes(), sandbox="forkyard")
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none", fail_on_error=False)
    error = log.samples[0].error
    assert (error and "had paused it" in error.message) if pauses and times_out else error is None, error


@pytest.mark.parametrize(
    ("phase", "pauses", "want"),
    [("scorer", 1, "C"), ("scorer", 3, None), ("two scorers at once", 1, None), ("solver", 1, "I")],
)
def test_only_a_scorers_command_has_a_bound_on_lost_time(tmp_path, phase, pauses, want):
    async def timed():
        return "C" if (await sandbox().exec(["sh", "-c", TIMED])).success else "I"

    async def beside_it():
        await sandbox().exec(["sh", "-c", "until [ -e /tmp/go ]; do sleep 0.05; done"])

    @solver
    def act():
        async def solve(state, generate):
            state.output.completion = await timed() if phase == "solver" else ""
            return state

        return solve

    @scorer(metrics=[])
    def tests():
        async def score(state, target):
            if phase == "two scorers at once":  # a fork would undo the other one's work
                return Score(value=(await asyncio.gather(timed(), beside_it()))[0])
            return Score(value=state.output.completion or await timed())

        return score

    task = inspect_ai.Task([Sample(input="-")], solver=act(), scorer=tests(), sandbox="forkyard")
    with preempting(pauses, {"inspect.provider": "forkyard"}):
        (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none")
    (sample,) = log.samples
    assert (None if sample.error else sample.scores["tests"].value) == want
    assert want or "Interrupted" in sample.error.message
    with Client() as yard:
        assert yard.sandboxes(labels={"inspect.provider": "forkyard"}) == []


def test_a_solvers_timeout_is_scored_after_a_scorers_retry(tmp_path):
    @solver
    def dawdle():
        async def solve(state, generate):
            sandbox().as_type(Provider)._trial._timed_from -= 9999  # so that a busy machine is no excuse
            with time_limit(0.1):
                await asyncio.sleep(60)
            return state

        return solve

    @scorer(metrics=[])
    def tests():
        async def score(state, target):
            return Score(value=(await sandbox().exec(["sh", "-c", TIMED])).returncode)

        return score

    task = inspect_ai.Task([Sample(input="-")], solver=dawdle(), scorer=tests(), sandbox="forkyard")
    with preempting(1, {"inspect.provider": "forkyard"}):
        (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none")
    assert log.samples[0].error is None and log.samples[0].scores["tests"].value == 0
