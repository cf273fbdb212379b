"""What becomes of a command's output and result, as each kind of client sees it."""

import asyncio

import e2b
import pytest
from conftest import BINARY

import forkyard
from forkyard import AsyncClient


async def test_late_wait_gets_the_tail_and_the_exit_code(box):
    command = await box.start("sleep 4; seq -f %099.0f 90000; exit 3")
    while await box.commands():
        await asyncio.sleep(0.1)
    whole = "".join(f"{i:099}\n" for i in range(1, 90001))
    for _ in range(2):
        with pytest.raises(forkyard.LimitExceeded) as caught:
            await command.wait()
        assert (caught.value.result.exit_code, caught.value.stdout) == (3, whole[-(8 << 20) :])


async def test_resume_by_label_hides_no_loss(yard, box, labels):
    snapshot = await box.snapshot()
    await box.write("/work", "solved")
    async with AsyncClient() as other:  # to this handle, that is a loss
        await other.sandbox(box.id).rollback(snapshot.id)
    await yard.resume(labels=labels)
    with pytest.raises(forkyard.SandboxLost):
        await box.exec("cat /work")
    assert (await box.exec("cat /work")).exit_code == 1


async def test_a_pause_and_a_resume_hide_no_loss(box):
    snapshot = await box.snapshot()
    await box.write("/work", "solved")
    async with AsyncClient() as other:  # to this handle, that is a loss
        await other.sandbox(box.id).rollback(snapshot.id)
    await box.pause()
    await box.resume()
    with pytest.raises(forkyard.SandboxLost):
        await box.exec("cat /work")
    await box.pause()
    await box.resume()
    assert (await box.exec("cat /work")).exit_code == 1


async def test_resume_after_a_restore_of_etcd_hides_no_loss(box):
    box._accept({"generation": 2})  # as after a host's death
    box._accept({"generation": 1 << 40})
    assert box.generation == 2
    with pytest.raises(forkyard.SandboxLost):
        await box.exec("true")
    assert box.generation == 1 << 40


async def test_command_does_not_follow_a_rollback(box):
    command = await box.start("read; echo again", keep_stdin=True)
    await box.rollback(await box.snapshot())
    await box.command(command.id).send(close=True)
    with pytest.raises(forkyard.SandboxLost):
        await command.wait()
    assert (await box.command(command.id).wait()).stdout == "again\n"


async def test_request_that_cannot_be_decoded_is_invalid(box):
    async with AsyncClient(patience=2) as impatient:
        with pytest.raises(forkyard.Invalid):
            await impatient.sandbox(box.id).exec("echo \ud83d")
    pipe = asyncio.subprocess.PIPE
    words = ["timeout", "30", BINARY, "exec", "-n", box.id, "--", b"echo \xff"]
    cli = await asyncio.create_subprocess_exec(*words, stderr=pipe)
    assert b"cannot be encoded" in (await cli.communicate())[1]


async def test_e2b_first_command_under_a_hold_is_no_timeout(yard):
    async with await e2b.AsyncSandbox.create() as theirs:
        await yard.pause([theirs.sandbox_id], hold=True)
        with pytest.raises(e2b.SandboxException, match="was interrupted") as caught:
            await theirs.commands.run("true", timeout=5)
        assert not isinstance(caught.value, e2b.TimeoutException)


async def test_e2b_connect_misses_nothing_across_a_pause(yard):
    async with await e2b.AsyncSandbox.create() as theirs:
        script = "echo early; touch /tmp/began; until [ -e /tmp/go ]; do sleep 0.02; done; echo late; read"
        started = await theirs.commands.run(script, background=True, stdin=True)
        await theirs.commands.run("until [ -e /tmp/began ]; do sleep 0.02; done")
        handle = await theirs.commands.connect(started.pid)
        await yard.pause([theirs.sandbox_id])
        await asyncio.sleep(1)  # so that the gateway looks for the sandbox seldom
        await theirs.files.write("/tmp/go", "")
        await theirs.commands.run("sleep 0.1")
        await theirs.commands.send_stdin(started.pid, "\n")
        assert (await handle.wait()).stdout.removeprefix("early\n") == "late\n"


async def test_e2b_own_limit_is_an_exit(yard, labels):
    box = await yard.create("base", memory_mb=64, labels=labels)
    theirs = await e2b.AsyncSandbox.connect(box.id)
    with pytest.raises(e2b.CommandExitException, match="memory limit"):
        await theirs.commands.run("tail /dev/zero", user="root")
