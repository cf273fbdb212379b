"""What the SDKs, Forkyard's and E2B's, tell their callers."""

import asyncio
import contextlib
import os
import signal
import subprocess
import time
import warnings

import pytest
from e2b import Sandbox, SandboxException, Template, TimeoutException

from forkyard import Client, CommandTimeout, Interrupted, Invalid, SandboxLost, Unavailable
from forkyard._transport import Transport

from .rig import BINARY, alive, answer, background, control, expect, outcome, until, verdict

known = pytest.mark.known


@known
def test_a_resume_by_label_reports_what_it_rolls_back(cluster):
    yard = cluster.start()
    noticed, thinking = [yard.create("base", memory_mb=256, labels={"run": "r"}) for _ in range(2)]
    thinking.exec("echo solved >/work")
    daemon = cluster.part("host0", "daemon")
    os.kill(cluster.pid("host0"), signal.SIGKILL)
    until(lambda: not alive(daemon), "the daemon to die with its warden")
    control(outcome(noticed.exec, "true").partition(":")[0], "SandboxLost")
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        yard.resume(labels={"run": "r"}, queue=30)
        got = verdict(thinking.exec, "cat /work")
    if not warned:
        expect("with no warning", got, "excused")


@known
def test_a_commands_handle_does_not_join_two_generations(yard):
    box = yard.create("base", memory_mb=256)
    command = box.start("until [ -e /end ]; do cat /word 2>/dev/null; sleep 0.1; done")
    snapshot = box.snapshot()
    box.write("/word", "A")
    next(iter(command))
    box.rollback(snapshot)
    box.write("/word", "B")
    time.sleep(1)
    box.write("/end", "")
    fresh = box.command(command.id).wait().stdout
    control(set(fresh), {"B"})
    with contextlib.suppress(SandboxLost):
        expect("the old handle", command.wait().stdout, fresh)


@known
@pytest.mark.parametrize(
    "request_of",
    [
        pytest.param(lambda yard, box: box.exec("echo \ud83d"), id="a lone surrogate"),
        pytest.param(lambda yard, box: box.exec("true", env={"N": 1}), id="a variable that is a number"),
        pytest.param(lambda yard, box: yard.pause(labels={"run": None}), id="a label that is None"),
    ],
)
def test_a_request_that_cannot_be_decoded_is_no_outage(yard, request_of):
    box = yard.create("base", memory_mb=256)
    with contextlib.suppress(Invalid, TypeError, ValueError):
        request_of(yard, box)


@known
def test_the_go_client_does_not_repeat_a_string_that_is_not_utf8(yard):
    box = yard.create("base", memory_mb=256)
    subprocess.run([BINARY, "exec", "-n", box.id, "--", b"echo \xff"], timeout=10)


@known
def test_a_client_survives_a_fork_of_its_process(cluster):
    yard = cluster.start()
    mine, theirs = yard.create("base", memory_mb=256), yard.create("base", memory_mb=256)
    mine.exec("true")  # leaves a connection in the pool
    if (worker := os.fork()) == 0:
        try:
            os._exit(theirs.exec("true").exit_code)
        finally:
            os._exit(1)
    time.sleep(0.3)
    began = time.monotonic()
    got = verdict(mine.exec, "echo mine")
    took, status = time.monotonic() - began, os.waitpid(worker, 0)[1]
    assert got == "mine" and took < 10, f"the parent's answer: {got} after {took:.0f} s"
    assert status == 0


@known
def test_a_resume_gets_a_connection(cluster):
    yard = cluster.start()

    def resume_beside(commands):
        box = Client(max_connections=4).create("base", memory_mb=256)
        for _ in range(commands):
            background(box.exec, "sleep 3")
        until(lambda: len(yard.sandbox(box.id).commands()) == commands, "the commands")
        yard.pause([box.id])  # by an operator, or a handler of preemptions
        return answer(background(outcome, box.resume), 45)

    control(resume_beside(3), "done")
    expect("with every connection waiting for it", resume_beside(4), "done")


@pytest.mark.parametrize(
    "meanwhile", ["mv /b /file", "cat /b >/file", "truncate -s 1K /file", "true", "cat /a >>/file"]
)
def test_download_does_not_join_two_versions_across_a_cut(yard, tmp_path, monkeypatch, meanwhile):
    box = yard.create("base", memory_mb=256)
    box.exec("for c in a b; do head -c 9M /dev/zero | tr '\\0' $c >/$c; done; cp /a /file")
    stream, cuts = Transport.stream, []

    async def cut_once(transport, method, *args, **options):
        async with contextlib.aclosing(stream(transport, method, *args, **options)) as pieces:
            async for piece in pieces:
                yield piece
                if method == "Guest/ReadFile" and not cuts:
                    cuts.append(piece)
                    await asyncio.to_thread(box.exec, meanwhile)
                    raise Unavailable("the stream is cut")

    monkeypatch.setattr(Transport, "stream", cut_once)
    if meanwhile in ("true", "cat /a >>/file"):
        box.download("/file", tmp_path / "file")
        assert (tmp_path / "file").read_bytes() == box.read("/file")
    else:
        with pytest.raises(Interrupted, match="has changed"):
            box.download("/file", tmp_path / "file")


def test_a_negative_length_is_not_read_as_nothing(yard):
    box = yard.create("base", memory_mb=256)
    box.write("/file", "text")
    with contextlib.suppress(Invalid, ValueError):
        expect("a negative length gives", box.read("/file", length=-1), b"text")


def test_a_mode_of_zero_is_not_replaced(yard, tmp_path):
    box = yard.create("base", memory_mb=256)
    with contextlib.suppress(Invalid, ValueError):
        box.write("/file", "text", mode=0)
        expect("mode 0 gives", verdict(box.exec, "stat -c %a /file"), "0")
    (tmp_path / "file").touch(0)
    box.upload(tmp_path / "file", "/copy")
    expect("a copy has", verdict(box.exec, "stat -c %a /copy"), "0")


def test_a_tiny_timeout_is_not_none(yard):
    box = yard.create("base", memory_mb=256)
    with pytest.raises(CommandTimeout):
        box.exec("sleep 20", timeout=1e-9)
    with pytest.raises(Invalid):
        box.update(ttl=-1e-9)


@known
def test_a_slow_filters_output_arrives(yard):
    got = verdict(yard.create("base", memory_mb=256).exec, "exec > >(sleep 3; cat); echo written")
    expect("through a filter that is silent at first", got, "written")


def test_output_that_a_filter_may_yet_pass_on_is_said_to_be_cut(yard):
    box = yard.create("base", memory_mb=256)
    assert not box.exec("exec > >(cat); echo written").output_cut
    with pytest.warns(RuntimeWarning, match="cut short"):
        assert box.exec('exec > >(all=$(cat); sleep 999; echo "$all"); echo written').output_cut


@known
def test_the_output_of_a_filter_that_outlasts_the_timeout_is_said_to_be_cut(yard):
    with pytest.warns(RuntimeWarning, match="cut short"):
        assert yard.create("base", memory_mb=256).exec("exec > >(sleep 999; cat); echo written", timeout=15).output_cut


def built(yard, name, dockerfile, script="cat /seen"):
    try:
        yard.build_image(name, dockerfile=dockerfile)
    except Invalid:
        return "refused"
    return verdict(yard.create(name, memory_mb=256).exec, script)


def test_a_build_uses_its_base_images_shell(yard):
    control(built(yard, "bash", 'FROM base\nSHELL ["/bin/bash", "-c"]\nRUN echo {a,b} >/seen'), "a b")
    expect("with its base's SHELL", built(yard, "child", "FROM bash\nRUN echo {a,b} >/seen"), "a b", "refused")


def test_an_arg_wins_over_an_inherited_env(yard):
    later = "FROM base\nENV A=1 B=1\nARG A=2 B=2\nENV B=3\nRUN echo $A $B >/seen"
    expect("the step and the image see", built(yard, "later", later, "cat /seen; echo $A $B"), "2 3\n1 3")
    expect("the step sees", built(yard, "arg", "FROM base\nARG LANG=C\nRUN echo $LANG >/seen"), "C")


def test_an_imported_image_has_a_path_to_extend(yard, tmp_path):
    box = yard.create("base", memory_mb=256)
    libraries = "usr/lib/x86_64-linux-gnu/{ld-linux*,libc.so*}"
    box.exec(f"cd /; tar -cf /tmp/t.tar bin lib lib64 etc usr/bin/{{sh,dash,cat}} usr/lib64 {libraries}")
    box.download("/tmp/t.tar", tmp_path / "t.tar")
    yard.import_image("plain", tmp_path / "t.tar")
    path = built(yard, "path", "FROM plain\nENV PATH=/opt/bin:$PATH", "echo $PATH")
    assert "/usr/bin" in path, f"PATH is {path}"


def test_e2b_expands_variables_as_docker_does(yard):
    dockerfile = "FROM base\nENV A=1\nENV B=/x${A:+:$A} C=${UNSET-default}\nENV A=2 D=$A\n"
    script, docker = 'echo "$B $C $D"', "/x:1 default 1"
    control(built(yard, "native", dockerfile, script), docker)
    Template.build(Template().from_dockerfile(dockerfile), "template")
    expect("through E2B", Sandbox.create("template").commands.run(script).stdout.strip(), docker)
    text = '{"path": "C:\\new", "it\'s": "$(date) 5$"}'
    Template.build(Template().from_template("template").set_envs({"TEXT": text}), "text")
    expect("what has no variable", Sandbox.create("text").commands.run("printenv TEXT").stdout.strip(), text)


@known
def test_e2b_does_not_call_a_hold_a_timeout(yard):
    def error_of(box):
        with pytest.raises(SandboxException) as raised:
            box.commands.run("true", timeout=5)
        return "TimeoutException" if isinstance(raised.value, TimeoutException) else "another"

    served, fresh = Sandbox.create(), Sandbox.create()
    served.commands.run("true")
    yard.pause([served.sandbox_id, fresh.sandbox_id], hold=True)
    control(error_of(served), "another")
    expect("its first command", error_of(fresh), "another")


@known
def test_e2b_connect_skips_no_output(yard):
    box = Sandbox.create()
    script = "until [ -e /tmp/go ]; do sleep 0.05; done; for i in $(seq 300); do echo $i; sleep 0.02; done"
    started = box.commands.run(script, background=True)
    started.disconnect()
    handle = box.commands.connect(started.pid)
    box.files.write("/tmp/go", "")
    waiting = background(handle.wait)
    time.sleep(1)
    yard.pause([box.sandbox_id])
    time.sleep(3.2)
    yard.resume([box.sandbox_id])
    with contextlib.suppress(SandboxException):  # an error would do
        expect("lines missing across a pause", 300 - len(waiting.result().stdout.split()), 0)


@known
def test_e2b_connect_leaves_a_hold(yard):
    box = yard.sandbox(Sandbox.create().sandbox_id)
    box.pause(hold=True)
    with contextlib.suppress(SandboxException):
        Sandbox.connect(box.id, request_timeout=10)
    expect("on hold after connect", box.info().on_hold, True)


@known
def test_e2b_connect_leaves_a_hold_that_begins_meanwhile(yard):
    box = yard.sandbox(Sandbox.create().sandbox_id)
    for attempt in range(200):
        box.resume()
        box.pause()
        connecting = background(Sandbox.connect, box.id)
        time.sleep(attempt % 20 / 2000)
        box.pause(hold=True)
        connecting.result()
        expect("after a connect and a hold at once", box.info().state, "paused")
