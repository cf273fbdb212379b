import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harbor_tasks import NATIVE, harbor_run, outcomes, write_installing_task, write_task
from hosts import daemon_of
from preemption import TIMED, preempting

from forkyard import Client, NotFound


@pytest.fixture(autouse=True)
def no_sandbox_is_left():
    yield
    with Client() as yard:
        assert yard.sandboxes() == []


def test_page(run_page, tmp_path):
    output = run_page("harbor.md")
    assert [trial.reward for trial in outcomes(tmp_path / "jobs")] == [1] * 4
    assert "solve.sh" in output and "exit 0 after" in output


def write_docker_tasks(tasks):
    """Tasks whose rewards depend on what Docker does."""
    write_task(
        tasks / "variables",
        dockerfile="FROM base\nARG TOKEN=hush\nENV PATH=/opt/bin:$PATH\nRUN echo $TOKEN >/built\n"
        'USER user\nWORKDIR /home/user\nCMD ["bash"]\n',
        config="[environment]\ncpus = 3\nmemory_mb = 512\n",
        solution="echo $(whoami) $(nproc) ${TOKEN-unset} ${PATH%%:*} $(cat /built) >seen",
        check='[ "$(cat /home/user/seen)" = "user 3 unset /opt/bin hush" ]',
    )
    write_task(tasks / "unsolved", check="false")
    write_task(
        tasks / "cmd",
        dockerfile='FROM base\nCMD ["python3", "-m", "http.server", "8000"]\n',
        solution="python3 -c 'import socket; socket.create_server((\"\", 8000))' && touch /bound",
        check="[ -e /bound ]",
    )
    write_task(tasks / "broken", dockerfile="FROM base\nRUN echo because; exit 3\n")


def test_rewards_natively(tmp_path):
    tasks = tmp_path / "tasks"
    write_docker_tasks(tasks)
    compose = "docker-compose.yaml"
    write_task(tasks / "dies", files={compose: "services: {db: {image: base, command: 'false'}}"})
    write_task(tasks / "privileged", files={compose: "services: {main: {privileged: true}}"})
    write_task(tasks / "compose", files={compose: "services: {main: {environment: [A=b]}}"}, check="[ $A = b ]")
    write_task(
        tasks / "entrypoint",
        dockerfile='FROM base\nENTRYPOINT ["bash", "-c", "touch /up; exec \\"$@\\"", "-"]\nCMD ["false"]\n',
        check="timeout 60 sh -c 'until [ -e /up ] && pgrep -x sleep; do :; done'",
    )
    slow = 'FROM base\nENTRYPOINT ["sh", "-c", "sleep 4; touch /up; sleep 600"]\n'
    write_task(tasks / "checked", dockerfile=slow + "HEALTHCHECK CMD test -e /up\n", check="[ -e /up ]")
    write_task(tasks / "unhealthy", config='[environment.healthcheck]\ncommand = "false"\ninterval_sec = 0.1\n')
    write_task(
        tasks / "limits",
        config='[environment]\nmemory_mb = 256\nstorage_mb = 20000\nnetwork_mode = "no-network"\n',
        solution="python3 -c 'b\"x\" * (512 << 20)'; echo $? >/killed",
        check="[ $(cat /killed) = 137 ]; [ $(df -m --output=size / | tail -1) -gt 15000 ]; [ -e /prepared ]",
    )
    trials = harbor_run(tasks, tmp_path / "jobs", NATIVE, "-a", "oracle", "--ek", "prepare=touch /prepared")
    found = {trial.task: trial for trial in trials}
    rewards = {task: trial.reward for task, trial in found.items() if not trial.error}
    assert rewards == dict(variables=1, unsolved=0, cmd=1, compose=1, entrypoint=1, checked=1, limits=1), found
    assert [trial for trial in trials if trial.error and trial.reward is not None] == []
    assert found["dies"].error.startswith("HealthcheckError") and " db" in found["dies"].error
    assert "`privileged`" in found["privileged"].error
    assert "line 2" in found["broken"].error and "because" in found["broken"].error
    assert found["unhealthy"].error.startswith("HealthcheckError")


def test_a_task_of_several_containers_is_prepared_once(tmp_path):
    compose = """
services:
  main: {depends_on: {ledger: {condition: service_healthy}}}
  ledger:
    build: ledger
    command: sh -c 'cat /proc/sys/kernel/random/uuid >/srv/drawn; exec python3 -m http.server -d /srv 8000 2>/seen'
    healthcheck: {test: curl -sf localhost:8000/drawn}
"""
    config = """artifacts = [{source = "/evidence", service = "ledger"}]
[[verifier.collect]]
service = "ledger"
command = "grep -c solved /seen >/evidence; curl -s main:8000 >/dev/null; echo $? >>/evidence"
[verifier]
environment_mode = "separate"
"""
    task = write_task(
        tmp_path / "task",
        config=config,
        files={"docker-compose.yaml": compose, "ledger/Dockerfile": "FROM base\n"},
        solution="""curl -s ledger:8000/drawn >/logs/agent/drawn; curl -s ledger:8000/solved; [ ! -e /seen ] || exit
python3 -m http.server 8000 &>/dev/null &
until curl -s main:8000; do sleep 0.1; done""",
        check='[ "$(xargs </evidence)" = "1 7" ]',  # by then the agent's own server has been stopped
    )
    (task / "tests/Dockerfile").write_text("FROM base\nCOPY . /tests\n")
    trials = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle", "-k", "3")
    assert [trial.reward for trial in trials] == [1] * 3, trials
    assert len({(trial.directory / "agent/drawn").read_text() for trial in trials}) == 1


@pytest.mark.parametrize(("fork", "attempts", "installs"), [("true", 16, 1), ("false", 3, 3)])
def test_a_task_is_prepared_once(tmp_path, fork, attempts, installs):
    task = write_installing_task(tmp_path / "task", 0.2)
    trials = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle", "-k", str(attempts), "--ek", f"fork={fork}")
    assert [trial.reward for trial in trials] == [1] * attempts
    assert len({(trial.directory / "agent/installed").read_text() for trial in trials}) == installs


def tmux_files():
    """This machine's tmux, since the tests' sandboxes can download nothing."""
    tmux = shutil.which("tmux")
    libraries = re.findall(r"/\S*lib(?:event|utempter)\S*", subprocess.check_output(["ldd", tmux], text=True))
    return {"usr/bin/tmux": Path(tmux).read_bytes()} | {
        f"usr/lib/{Path(p).name}": Path(p).read_bytes() for p in libraries
    }


def run_terminus(tmp_path, model, trials, in_mid_episode):
    """Terminus keeps a shell in tmux. Once every trial has set a variable there, in_mid_episode is called."""
    task = write_task(
        tmp_path / "task",
        dockerfile="FROM base\nCOPY usr /usr\n",
        files=tmux_files(),
        check="timeout 60 sh -c 'until grep -x kept /answer; do sleep 0.1; done'",
    )
    everyone = threading.Barrier(trials, action=in_mid_episode, timeout=150)

    def script(turn):
        if turn == 1:
            everyone.wait()
        keys = {0: "STATE=kept\n", 1: "echo $STATE >/answer\n"}.get(turn)
        commands = [{"keystrokes": keys, "duration": 0.1}] if keys else []
        return json.dumps({"analysis": "-", "plan": "-", "commands": commands, "task_complete": not keys})

    agent = ["-a", "terminus-2", "-m", "openai/scripted", "--ak", f"api_base={model(script)}"]
    agent += ["--ak", "record_terminal_session=false"]
    return harbor_run(task, tmp_path / "jobs", NATIVE, "-k", str(trials), *agent)


def all_ids(yard):
    return [box.id for box in yard.sandboxes()]


def test_episodes_survive_a_pause(tmp_path, model):
    paused = []
    with Client() as yard:
        trials = run_terminus(tmp_path, model, 16, lambda: paused.extend(yard.pause(all_ids(yard))))
    assert [(trial.reward, trial.error) for trial in trials] == [(1, "")] * 16
    assert len(paused) == 16


def test_a_sandbox_that_is_gone_is_not_scored(tmp_path, model):
    with Client() as yard:
        (trial,) = run_terminus(tmp_path, model, 1, lambda: yard.destroy(all_ids(yard)))
    assert trial.reward is None
    assert not json.loads((trial.directory / "result.json").read_text())["exception_info"]["policy"]["has_valid_reward"]


def run_oracle(tmp_path, in_mid_command, config=""):
    """Calls in_mid_command with the trial's sandbox while its solution waits for the file /go."""
    task = write_task(tmp_path / "task", solution="touch /began; until [ -e /go ]; do sleep 0.05; done", config=config)
    with Client() as yard, ThreadPoolExecutor(1) as thread:
        job = thread.submit(harbor_run, task, tmp_path / "jobs", NATIVE, "-a", "oracle")
        begun = None
        while not begun and not job.done():
            time.sleep(0.05)
            for box in map(yard.sandbox, all_ids(yard)):
                with contextlib.suppress(NotFound):
                    begun = box.stat("/began") and box
        assert begun, job.result()
        in_mid_command(begun)
        (trial,) = job.result()
    return trial


def test_a_timeout_during_a_pause_is_not_scored(tmp_path):
    trial = run_oracle(tmp_path, lambda box: box.pause(hold=True), config="[agent]\ntimeout_sec = 8\n")
    assert trial.reward is None and trial.error.startswith("AgentTimeoutError")


def test_a_timeout_between_commands_after_a_pause_is_not_scored(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
    task = write_task(tmp_path / "task", config="[agent]\ntimeout_sec = 3\n", check="[ -e /solved ]")
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "slow_agents:Preempted")
    assert trial.reward is None and trial.error.startswith("AgentTimeoutError")


@pytest.mark.parametrize("link", ["ln -s /app /tests", "mkdir /tests; ln -s /app/sub /tests/sub"])
def test_an_agent_cannot_have_the_tests_written_over_its_answer(tmp_path, link):
    solution = f"rm -rf /tests; mkdir -p /app/sub; {link}"
    task = write_task(tmp_path / "task", solution=solution, check="cmp /app/sub/out /tests/sub/out")
    (task / "tests" / "sub").mkdir()
    (task / "tests" / "sub" / "out").write_text("right")
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle")
    assert trial.reward == 0


def test_the_tests_do_not_belong_to_the_images_user(tmp_path):
    check = '[ "$(stat -c %U /tests /tests/sub /tests/sub/out | sort -u)" = root ]'
    task = write_task(tmp_path / "task", dockerfile="FROM base\nUSER user\n", check=check)
    (task / "tests" / "sub").mkdir()
    (task / "tests" / "sub" / "out").write_text("right")
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle")
    assert trial.reward == 1


@pytest.mark.parametrize(
    ("image_user", "config", "modes"),
    [
        ("user", "", "755 644"),
        ("root", '[verifier]\nuser = "user"\n', "755 644"),
        ("user", '[verifier]\nuser = "root"\n', "700 600"),
        ("root", "", "700 600"),
    ],
)
def test_private_tests_are_opened_only_for_a_verifier_that_is_not_root(tmp_path, image_user, config, modes):
    check = f'grep right /tests/sub/out && [ "$(stat -c %a /tests/sub /tests/sub/out | xargs)" = "{modes}" ]'
    task = write_task(tmp_path / "task", dockerfile=f"FROM base\nUSER {image_user}\n", config=config, check=check)
    (task / "tests" / "sub").mkdir(0o700)
    (task / "tests" / "sub" / "out").write_text("right")
    (task / "tests" / "sub" / "out").chmod(0o600)
    (task / "tests" / "test.sh").chmod(0o750)
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle")
    assert trial.reward == 1


def test_a_steps_timeout_after_a_pause_leaves_no_valid_reward(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
    task = write_task(tmp_path / "task", config='[agent]\ntimeout_sec = 3\n[[steps]]\nname = "one"\n', check="false")
    (task / "steps" / "one").mkdir(parents=True)
    for part in ("instruction.md", "tests", "solution"):
        (task / part).rename(task / "steps" / "one" / part)
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "slow_agents:Preempted")
    assert trial.reward is None and trial.error.startswith("RuntimeRequestError")


def test_a_host_that_stands_still_is_not_scored(tmp_path, cluster):
    def stall(box):
        daemon = daemon_of(cluster, box.info().host)
        os.kill(daemon, signal.SIGSTOP)
        time.sleep(2)  # well within its term
        os.kill(daemon, signal.SIGCONT)
        box.write("/go", "")

    trial = run_oracle(tmp_path, stall)
    assert trial.reward is None and "interrupted" in trial.error


def test_through_e2b_a_task_is_refused(tmp_path):
    compose = "services: {web: {image: base, command: python3 -m http.server 8000}}"
    task = write_task(tmp_path / "task", files={"docker-compose.yaml": compose}, check="curl -sf web:8000")
    (trial,) = harbor_run(task, tmp_path / "jobs", "e2b", "-a", "oracle")
    assert trial.reward is None and NATIVE in trial.error


@pytest.mark.parametrize(
    ("config", "pauses", "reward"),
    [("", 1, 1), ("", 3, None), ('[verifier]\nenvironment_mode = "separate"\n', 1, 1)],
    ids=["once", "at every attempt", "a separate verifier"],
)
def test_a_verifier_that_has_lost_time_runs_again_or_is_not_scored(tmp_path, config, pauses, reward):
    task = write_task(tmp_path / "task", config=config, check=TIMED)
    with preempting(pauses) as graders:
        (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle")
    assert trial.reward == reward and len(graders) >= 2
    assert trial.error.startswith("RuntimeRequestError: Interrupted") == (reward is None)
    with Client() as yard:
        assert [info for info in yard.snapshots() if info.sandbox in graders] == []


def test_an_agents_command_has_no_bound_on_lost_time(tmp_path):
    task = write_task(tmp_path / "task", solution=TIMED, check="grep late /tmp/go")
    with preempting(1):
        (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle")
    assert (trial.reward, trial.error) == (1, "")
