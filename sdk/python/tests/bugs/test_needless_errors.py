"""Calls that should work, and fail with an explicit error."""

import asyncio

import e2b
import pytest

from .rig import expect

pytestmark = pytest.mark.known


@pytest.mark.parametrize("saved", [False, pytest.param(True, marks=pytest.mark.bug("CX-16", "name both sides"))])
def test_diff_works_for_a_fork_of_a_sandbox(cluster, saved):
    parent = cluster.start().create("base")
    parent.write("/inherited", "")
    child = cluster.yard.sandbox(cluster.cli("fork", parent.id).stdout.strip())
    if saved:
        child.pause()
    for path in "/first", "/second":
        child.write(path, "")
        changes = cluster.cli("diff", child.id)
        expect("diff", changes.stderr if changes.returncode else "", "")
        assert path in changes.stdout and "/first" in changes.stdout and "/inherited" not in changes.stdout
        assert "since it started" in changes.stderr  # VCL-4


def test_files_takes_the_beginning_of_an_id(cluster):
    saved = cluster.start().create("base").snapshot()
    expect("--files", cluster.cli("create", "--files", "/opt=" + saved.id[:10]).stderr, "")


async def test_a_watch_outlives_a_directory_that_becomes_a_file(cluster):
    cluster.start()
    box, ends = await e2b.AsyncSandbox.create(), []
    await box.commands.run("mkdir w")
    await box.files.watch_dir("w", lambda _: None, on_exit=ends.append, recursive=True, timeout=0)
    await box.commands.run("cd w; while ((SECONDS < 15)); do mkdir -p d/{1..20}/x; rm -r d; touch d; rm d; done")
    await asyncio.sleep(2)
    expect("the watch ended", ends, [])
