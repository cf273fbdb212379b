"""A worker that is given a handle never runs on state that has gone back."""

import asyncio
import copy
import os
import pickle
import subprocess
import sys

import pytest

from forkyard import Client, SandboxLost, Unauthenticated

WORKER = """
import logging, pickle, sys, forkyard
# Development mode logs each callback that takes over 0.1 s, which says only that the machine is busy.
logging.getLogger("asyncio").addFilter(lambda record: record.msg != "Executing %s took %.3f seconds")
box, snapshot, command = pickle.load(sys.stdin.buffer)
try:
    print(box.exec("cat /note").stdout, command.wait().stdout, snapshot.info().sandbox == box.id)
except forkyard.ForkyardError as error:
    print(type(error).__name__)
"""


def in_a_worker(pickled, **env):
    argv = [sys.executable, "-X", "dev", "-c", WORKER]
    done = subprocess.run(argv, input=pickled, capture_output=True, env=os.environ | env, timeout=120)
    assert (done.returncode, done.stderr.decode()) == (0, "")
    return done.stdout.decode().strip()


def test_a_pickle_has_the_generation_and_no_key(labels):
    with Client() as yard, yard.create("base", labels=labels) as box, box.snapshot() as earlier:
        box.write("/note", "work")
        pickled = pickle.dumps((box, earlier, box.start("printf done")))
        assert os.environ["FORKYARD_API_KEY"].encode() not in pickled
        assert in_a_worker(pickled) == "work done True"
        assert in_a_worker(pickled, FORKYARD_API_KEY="") == Unauthenticated.__name__

        box.rollback(earlier)
        assert in_a_worker(pickled) == SandboxLost.__name__
        stale, fresh = pickle.loads(pickled)[0], pickle.loads(pickle.dumps(box))
        assert fresh.exec("ls /note").exit_code != 0
        for handle in stale, yard.sandbox(box.id, generation=stale.generation):
            with pytest.raises(SandboxLost):
                handle.exec("true")
            handle.resume()
            assert handle.exec("true").exit_code == 0 and handle.generation == box.generation


async def test_an_async_handle_works_in_one_loop_after_another(box, monkeypatch):
    monkeypatch.delenv("FORKYARD_API_KEY")  # so it has to use that of this process's client
    async with await box.snapshot() as snapshot:
        (child,) = pickle.loads(pickle.dumps(await snapshot.fork()))
    for _ in range(2):
        assert (await asyncio.to_thread(asyncio.run, child.exec("echo on"))).stdout == "on\n"
    assert copy.deepcopy({"box": box})["box"] is box
