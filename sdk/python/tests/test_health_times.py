"""Health checks are made when Docker would make them (CMP-2, CON-3, CMP-7)."""

import time

import pytest

from forkyard import _compose
from forkyard._compose_trial import read_services, trial_of
from forkyard._container import Container

# Like PostgreSQL's usual entrypoint, this passes its check for a moment before it is ready.
SEEDS = "touch /up; sleep 0.5; rm /up; sleep 0.5; touch /seeded /up; exec sleep 1h"
CHECK = "test -e /up"


def task(directory, check, dockerfile=""):
    (directory / "Dockerfile").write_text(f"FROM base\n{dockerfile}\n")
    times = f", healthcheck: {check}" if check else ""
    (directory / "compose.yaml").write_text(f"services: {{main: {{build: ., command: [sh, -c, '{SEEDS}']{times}}}}}")
    return directory / "compose.yaml"


# A check that passes records whether the seed was there.
RECORDS = f"{CHECK} && ls / >/seen"
SOURCES = {
    "the file": (f"{{test: '{RECORDS}', interval: 6s}}", ""),
    "the image": ("", f"HEALTHCHECK --start-period=1m --start-interval=6s CMD {RECORDS}"),
    "both": (f"{{test: '{RECORDS}', timeout: 9s}}", "HEALTHCHECK --interval=6s CMD false"),
}


@pytest.mark.parametrize("source", SOURCES)
async def test_a_temporary_server_does_not_pass(yard, labels, tmp_path, source):
    began = time.monotonic()
    box = await yard.create(compose=task(tmp_path, *SOURCES[source]), labels=labels)
    assert b"seeded" in await box.read("/seen")
    assert time.monotonic() - began >= 6


@pytest.mark.parametrize("source", SOURCES)
async def test_a_provider_does_not_take_a_temporary_server_for_ready(labels, tmp_path, source):
    services = await read_services([task(tmp_path, *SOURCES[source])], tmp_path, {})
    trial = trial_of(services, "main", Container(), labels)
    try:
        await trial.start("seeds", source)
        assert b"seeded" in await trial.box.read("/seen")
    finally:
        await trial.stop()


async def test_a_file_that_sets_some_times_keeps_the_images_others(yard, labels, tmp_path):
    image = "HEALTHCHECK --start-period=120s --start-interval=100ms --retries=30 CMD true"
    box = await yard.create(compose=task(tmp_path, "{interval: 1s, timeout: 1s}", image), labels=labels)
    (main,) = (await box.info()).spec.containers
    assert main.startup.health_patience_ms == 180_000


async def test_a_service_that_has_run_for_its_interval_is_checked_at_once(yard, labels, tmp_path):
    box = await yard.create(compose=task(tmp_path, *SOURCES["the file"]), labels=labels)
    (child,) = await (await box.snapshot(ttl=600)).fork(1)
    before = await child.exec("date +%s.%N")
    await _compose.up(child)
    checked = await child.exec("stat -c %.9Y /seen")
    assert 0 < float(checked.stdout) - float(before.stdout) < 6


# XCL-4
async def test_a_sandbox_does_not_expire_while_it_waits_for_its_first_check(yard, labels, tmp_path):
    box = await yard.create(compose=task(tmp_path, f"{{test: '{CHECK}', interval: 16s}}"), labels=labels, ttl=8)
    assert (await box.info()).state == "live"
