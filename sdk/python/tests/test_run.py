"""`yard.run`, and what becomes of a run whose trainer has gone."""

import contextlib
import os
import pickle
import signal
import subprocess
import sys
import time

import pytest

from forkyard import AsyncClient, Client, Invalid, NotFound
from forkyard._transport import Transport

TRAINER = """
import forkyard, sys
with forkyard.Client() as yard, yard.run(sys.argv[1], lease=1, keep=float(sys.argv[2])):
    print(flush=True)
    sys.stdin.read()
"""


@pytest.fixture
def yard():
    with Client() as yard:
        yield yard


@pytest.fixture
def name(labels):
    return labels["test"]


def left_of(yard, name):
    run = {"run": name}
    return [box.state for box in yard.sandboxes(labels=run)], len(yard.snapshots(labels=run))


def until(condition):
    while not condition():  # or the test's timeout
        time.sleep(0.1)


def die_in(name, keep):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", TRAINER, name, str(keep)], **pipes) as trainer:
        assert trainer.stdout.readline()
        os.kill(trainer.pid, signal.SIGKILL)


def test_leaving_removes_all_that_it_made(yard, name):
    with yard.create() as stranger, stranger.snapshot() as shared:
        with yard.run(name):
            pickle.loads(pickle.dumps(shared)).fork()  # as a worker would
            yard.create().snapshot()
            assert left_of(yard, name) == (["live", "live"], 1)
            with pytest.raises(Invalid, match="give each run a client"), yard.run("another"):
                pass
        assert left_of(yard, name) == ([], 0)
        with shared.fork() as (later,):
            assert later.info().labels == {}


def test_a_failure_or_a_preemption_loses_nothing(yard, name):
    with pytest.raises(ZeroDivisionError), yard.run(name):
        box = yard.create()
        box.write("/work", "done")
        raise ZeroDivisionError
    until(lambda: left_of(yard, name) == (["paused"], 0))
    with yard.run(name) as run:
        yard.pause(labels=run.labels, hold=True)
    with yard.run(name) as run:
        yard.resume(labels=run.labels)
        assert box.read("/work") == b"done"
        box.destroy()


def test_a_dead_trainers_run_is_paused_and_then_removed(yard, name):
    with yard.create() as stranger:
        yard.create(labels={"run": name}).snapshot()
        die_in(name, keep=3600)
        until(lambda: left_of(yard, name) == (["paused"], 1))
        die_in(name, keep=0)
        until(lambda: left_of(yard, name) == ([], 0))
        assert stranger.info().state == "live"


def test_a_command_outlasts_a_lapse(yard, name):
    with yard.create(labels={"run": name}) as box:
        command = box.start("while sleep 0.05; do echo; done")
        pieces = iter(command)
        next(pieces)
        die_in(name, keep=3600)
        until(lambda: next(pieces) and box.info().epoch > 1)


async def test_a_lease_is_renewed_while_the_event_loop_is_blocked(name, monkeypatch):
    from forkyard import AsyncClient
    from forkyard._transport import Transport

    renewed, call = [], Transport.call

    async def counting(self, method, *args, **options):
        answer = await call(self, method, *args, **options)
        renewed.append(method == "Yard/RenewRun")
        return answer

    monkeypatch.setattr(Transport, "call", counting)
    async with AsyncClient() as yard, yard.run(name, lease=1):
        until(lambda: sum(renewed) >= 3)


async def test_no_call_of_a_trainer_harms_the_next_one(name, monkeypatch):
    """CO-1, CO-3, SG-2: every request that ends a run or names an image arrives again, late."""
    sent, call, stream = [], Transport.call, Transport.stream

    def noting(method):
        return lambda self, *args, **options: (sent.append((method, *args)), method(self, *args, **options))[1]

    async with AsyncClient() as yard:
        with monkeypatch.context() as patch:
            patch.setattr(Transport, "call", noting(call))
            patch.setattr(Transport, "stream", noting(stream))
            async with await yard.create() as old:
                await (await old.snapshot(ttl=600)).publish(name)
            await yard.delete_image(name)
            async with yard.run(name):
                await yard.create()
        async with yard.run(name):
            box = await yard.create()
            await box.write("/f", "new")
            snapshot = await box.snapshot()
            await snapshot.publish(name)
            for method, *args in sent:
                with contextlib.suppress(NotFound):
                    late = method(yard._transport, *args)
                    await late if method is call else [_ async for _ in late]
            for kept in (box, *await snapshot.fork(), await yard.create(name)):
                assert await kept.read("/f") == b"new"
            await yard.delete_image(name)
