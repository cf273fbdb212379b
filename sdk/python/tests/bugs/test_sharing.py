"""A reward does not depend on whether a host was cold, or on what its neighbours did with its cores."""

import contextlib
import time

import pytest

from forkyard import CommandTimeout

from .bad_store import Endpoint, url
from .rig import control, expect, open_without_max_lost, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def burn(seconds):
    return f"python3 -Sc 'import time\nwhile time.process_time() < {seconds}: pass'"


def far_from_its_files(cluster, warm="cat /dev/null"):
    """Returns a sandbox that takes over 4 s to read /*.data from a healthy store."""
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    with yard.create("base") as parent:
        for name in range(30):  # each is in a pack of its own, so that nothing fetches one with another
            parent.exec(f"head -c 100K /dev/urandom >/{name}.data")
            snapshot = parent.snapshot()
    box = snapshot.fork()[0]
    yard.evict()
    box.exec(warm)
    store.fault = "distant"
    return box


def test_cold_reads_of_a_healthy_store_use_up_no_deadline(cluster):
    box = far_from_its_files(cluster)
    began = time.monotonic()
    result = box.exec("cat /*.data >/dev/null", timeout=2)
    control(time.monotonic() - began > 2, True)
    assert result.stalled_by["store"] > 1


@open_without_max_lost("CHK-21", "on a cold host: .exit 124")
def test_cold_reads_of_a_healthy_store_use_up_no_timer_of_the_program(cluster, max_lost):
    box = far_from_its_files(cluster, warm="timeout 100 cat /dev/null")
    got = verdict(box.exec, "timeout 3 cat /*.data >/dev/null", max_lost=max_lost)
    expect("on a cold host", got, "", "excused")


@open_without_max_lost("CHK-22", "beside a reader: slept")
def test_a_cold_reader_puts_off_no_deadline_of_a_sleeper(cluster, max_lost):
    box = far_from_its_files(cluster, warm="cat /dev/null; sleep 0")
    got = verdict(box.exec, "cat /*.data >/dev/null & sleep 4; echo slept", timeout=2, max_lost=max_lost)
    expect("beside a reader", got, "excused" if max_lost else "CommandTimeout")


def test_only_a_wait_for_the_cores_that_it_is_owed_stops_a_deadline(cluster):
    cluster.on_two_cores()
    yard = cluster.start()
    grader = yard.create("base", cpus=2)
    grader.exec(burn(0))
    with contextlib.ExitStack() as neighbours:
        # All begin just now, as one that has run for long gives way.
        for box in [neighbours.enter_context(yard.create("base")) for _ in range(10)]:
            box.exec("while :; do :; done &>/dev/null &")
        result = grader.exec(burn(1), timeout=3)
    assert result.stalled_by["cpu"] > 0.5

    # However busy the machine is, eight threads get no more than two would on an idle one.
    used = grader.info().usage.cpu_us
    with pytest.raises(CommandTimeout):
        grader.exec(f"for i in $(seq 8); do {burn(1000)} & done; wait", timeout=2)
    assert grader.info().usage.cpu_us - used < 7e6


def test_first_writes_use_up_no_timer_of_a_grader(yard):
    script = "timeout 2 bash -c 'for file in /many/*; do echo >>$file; done'"
    with yard.create("base") as box:
        box.exec("mkdir /many; for n in $(seq 8000); do echo $n >/many/$n; done")
        snapshot = box.snapshot()
        control(verdict(box.exec, script), "")
    expect("in a fork", verdict(snapshot.grade, script, attempts=1), "", "excused")
