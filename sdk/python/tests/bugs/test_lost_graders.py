"""A grader whose host is lost runs again."""

import os
import signal

import pytest
from preemption import TIMED, preempting

from forkyard._container import IDLE, Container, Trial

pytestmark = pytest.mark.known


@pytest.fixture
def crash(cluster):
    cluster.start(hosts=2)
    return lambda box: os.kill(cluster.part(box.info().host, "daemon"), signal.SIGKILL)


def test_a_grade_outlasts_its_host(cluster, crash):
    with cluster.yard.create() as box:
        task = box.snapshot()
    with preempting(1, fault=crash) as graders:
        assert task.grade(TIMED, queue=60).exit_code == 0
    assert len(graders) >= 2 and cluster.yard.sandboxes() == []


async def test_a_providers_grader_outlasts_its_host(cluster, crash):
    trial = Trial(Container(image="base", command=IDLE), {})
    await trial.start("lost", None, shared=False)
    await trial.exec("echo work >/answer; sleep 1h &>/dev/null &")
    with preempting(1, fault=crash) as graders:
        assert (await trial.exec(f"grep work /answer && pidof sleep && {{ {TIMED}; }}", grading=True)).exit_code == 0
    await trial.check_fair()
    await trial.stop()
    assert len(graders) >= 2 and cluster.yard.sandboxes() == []
    assert [info for info in cluster.yard.snapshots() if info.sandbox in graders] == []
