"""A host that stands still under a command, as each kind of client sees it (rule 9)."""

import asyncio
import contextlib
import json
import os

import docker
import e2b
import pytest
from bugs.rig import stopped
from conftest import BINARY
from hosts import daemon_of

import forkyard
from forkyard._container import IDLE, Container, Trial

# It outlasts the stall without a clock, and then fails for a reason of its own.
SCRIPT = "touch /started; until [ -e /go ]; do sleep 0.02; done; echo done; exit 3"


async def stall(cluster, box):
    """Stops the daemon under SCRIPT for two seconds, which is well within its term."""
    daemon = daemon_of(cluster, (await box.info()).host)
    while True:
        with contextlib.suppress(forkyard.NotFound):
            await box.stat("/started")
            break
    with stopped(daemon):
        await asyncio.sleep(2)
    await box.write("/go", "")


async def test_stalled_host_interrupts_and_stops_the_deadline(cluster, box):
    command = asyncio.create_task(box.exec(SCRIPT, timeout=1.9))
    await stall(cluster, box)
    with pytest.raises(forkyard.Interrupted, match="was suspended") as caught:
        await command
    result = caught.value.result
    assert (result.exit_code, result.stdout) == (3, "done\n")
    assert result.stalled >= result.stalled_by["host"] > 1.9


async def test_command_line_reports_an_interruption(cluster, box):
    pipe = asyncio.subprocess.PIPE
    cli = await asyncio.create_subprocess_exec(BINARY, "exec", "-n", "--json", box.id, "--", SCRIPT, stdout=pipe)
    await stall(cluster, box)
    reply = json.loads((await cli.communicate())[0])
    assert (cli.returncode, reply["interrupted"], reply["exit_code"], reply["stdout"]) == (125, True, 3, "done\n")
    assert reply["stalled"] > 1.9


async def test_command_lines_copy_swallows_no_jobs_fault(cluster, box, tmp_path):
    (tmp_path / "private").mkdir(0o700)
    await box.exec("touch /started; while :; do :; done &>/dev/null &")
    await stall(cluster, box)
    await asyncio.sleep(0.5)  # for the host to look at what ran meanwhile
    cli = await asyncio.create_subprocess_exec(BINARY, "cp", tmp_path, f"{box.id}:/tests")
    if await cli.wait() == 0:
        with pytest.raises(forkyard.Interrupted):
            await box.exec("true")


async def test_e2b_raises_neither_an_exit_nor_a_timeout(cluster, yard):
    async with await e2b.AsyncSandbox.create() as theirs:
        command = asyncio.create_task(theirs.commands.run(SCRIPT, user="root"))
        await stall(cluster, yard.sandbox(theirs.sandbox_id))
        with pytest.raises(e2b.SandboxException, match="was interrupted") as caught:
            await command
    assert not isinstance(caught.value, (e2b.CommandExitException, e2b.TimeoutException))


async def test_command_keeps_its_exit_code_when_another_process_is_killed(yard, labels):
    box = await yard.create("base", memory_mb=64, labels=labels)
    result = await box.exec("tail /dev/zero & wait; exit 3")
    assert (result.exit_code, result.oom_kills) == (3, 1)
    with pytest.raises(forkyard.OutOfMemory):
        await box.exec("tail /dev/zero")


async def test_e2b_deadline_that_a_stall_has_used_up_is_no_timeout(cluster, yard):
    async with await e2b.AsyncSandbox.create() as theirs:
        command = asyncio.create_task(theirs.commands.run("touch /started; sleep 99", user="root", timeout=8))
        await stall(cluster, yard.sandbox(theirs.sandbox_id))
        with pytest.raises(e2b.SandboxException, match="through no fault of its own") as caught:
            await command
        assert not isinstance(caught.value, e2b.TimeoutException)
        with pytest.raises(e2b.TimeoutException):
            await theirs.commands.run("sleep 99", timeout=3)


async def test_e2b_deadline_of_one_who_connects_is_guarded_too(cluster, yard):
    async with await e2b.AsyncSandbox.create() as theirs:
        started = await theirs.commands.run("touch /started; sleep 99", user="root", background=True, timeout=0)
        handle = await theirs.commands.connect(started.pid, timeout=8)
        await stall(cluster, yard.sandbox(theirs.sandbox_id))
        with pytest.raises(e2b.SandboxException, match="through no fault of its own") as caught:
            await handle.wait()
        assert not isinstance(caught.value, e2b.TimeoutException)
        await started.disconnect()


async def test_a_step_that_was_interrupted_is_built_again(cluster, yard, labels):
    """Its first try is told to go on after a stall, and leaves a file that tells of it. Later ones are told at once."""
    step = f"{SCRIPT.replace('exit 3', 'mv /go /told')} # {labels['test']}"
    build = asyncio.create_task(yard.build_image("stalled", dockerfile=f"FROM base\nRUN {step}"))
    tries = []
    while not build.done():
        await asyncio.sleep(0.05)
        for found in await yard.sandboxes():
            box = yard.sandbox(found.id)
            if found.id in tries or not any(name.startswith("forkyard.build") for name in found.labels):
                continue
            with contextlib.suppress(forkyard.NotFound):
                await box.stat("/started")
                tries.append(found.id)
                await (stall(cluster, box) if len(tries) == 1 else box.write("/go", "undisturbed"))
    box = await yard.create((await build).name, labels=labels)
    assert await box.read("/told") == b"undisturbed"


async def test_e2b_deadline_that_a_wait_to_start_has_used_up_is_no_timeout(yard):
    async with await e2b.AsyncSandbox.create() as theirs:
        box = yard.sandbox(theirs.sandbox_id)
        await box.pause(hold=True)
        command = asyncio.create_task(theirs.commands.run("sleep 6", user="root", timeout=7))
        await asyncio.sleep(2)
        await box.resume()
        with pytest.raises(e2b.SandboxException, match="was interrupted") as caught:
            await command
        assert not isinstance(caught.value, e2b.TimeoutException)


async def test_a_fault_sticks_to_a_frameworks_rollout(cluster, yard):
    """After any error verifiers reads the exit code from a file."""
    async with await e2b.AsyncSandbox.create(metadata={"runtime": "verifiers"}) as theirs:
        command = asyncio.create_task(theirs.commands.run(SCRIPT, user="root"))
        await stall(cluster, yard.sandbox(theirs.sandbox_id))
        with pytest.raises(e2b.SandboxException, match="was interrupted"):
            await command
        with pytest.raises(e2b.SandboxException):
            await theirs.files.read("/go")


async def test_dockers_pause_swallows_no_jobs_fault(cluster, yard, labels):
    """CN-2."""
    with contextlib.closing(docker.DockerClient(os.environ["FORKYARD_DOCKER_HOST"])) as engine:
        container = engine.containers.run("base", "sleep 1h", detach=True, labels=labels)
        container.exec_run(["sh", "-c", "touch /started; while :; do :; done"], detach=True)
        await stall(cluster, yard.sandbox(container.id))
        container.pause()
        container.unpause()
        with pytest.raises(ConnectionError):
            container.exec_run("true")


async def test_a_provider_counts_what_an_abandoned_command_lost_though_it_has_ended(cluster, labels, yard):
    """CN-11."""
    trial = Trial(Container(image="base", command=IDLE), labels)
    await trial.start("abandoned", None, shared=False)
    box = yard.sandbox(trial.box.id)
    command = await box.start(SCRIPT)
    await stall(cluster, box)
    with pytest.raises(forkyard.Interrupted):
        await command.wait()
    trial._delays.abandoned.append(command.id)  # as if it were the trial's, and only the host had seen the fault
    trial.note_timeout()
    with pytest.raises(forkyard.Unavailable, match="held it up"):
        await trial.exec("true")
    await trial.stop()
