"""What a rollout's files can do to its trainer's calls. Each is a claim of docs/known-issues.md."""

import os
import signal
import time

import pytest

from .rig import control, expect, outcome, verdict

pytestmark = pytest.mark.known


@pytest.fixture
def sent(tmp_path):
    (tmp_path / "tests").mkdir(0o755)
    (tmp_path / "tests" / "check").write_text("uploaded")
    return tmp_path


def snapshot_after(yard, script):
    with yard.create("base") as box:
        control(verdict(box.exec, f"sleep 0.1; {script}; sleep 0.1"), "")
        return box.snapshot()


def test_an_upload_follows_no_link_of_a_graft(yard, sent):
    rollout = snapshot_after(yard, "mkdir /repo; ln -s /tools /repo/tests")
    (grader,) = snapshot_after(yard, "mkdir /repo /tools; echo honest >/tools/check").fork(files={"/repo": rollout})
    outcome(grader.upload, sent, "/repo")
    expect("the grader's tool", verdict(grader.exec, "cat /tools/check"), "honest")


def test_an_upload_follows_no_link_of_a_graft_onto_an_image(yard, sent):
    """FS-7"""
    grader = yard.create("base", files={"/repo": snapshot_after(yard, "mkdir /repo; ln -s /opt /repo/tests")})
    for box in grader, *grader.snapshot().fork():
        box.upload(sent, "/repo")
        expect("the upload", verdict(box.exec, "test -s /etc/hosts && find /opt /repo -type f"), "/repo/tests/check")


def test_an_upload_opens_a_directory_that_the_rollout_has_closed(yard, sent):
    box = yard.create("base")
    control(verdict(box.exec, "mkdir -p /repo/tests; chmod 0 /repo/tests"), "")
    box.upload(sent, "/repo")
    expect("its mode", verdict(box.exec, "stat -c %a /repo/tests"), "755")


def test_a_chain_of_long_links_is_soon_refused(yard):
    box = yard.create("base")
    control(verdict(box.exec, f"cd /tmp; for i in $(seq 38); do ln -s l$((i + 1))/{'a/' * 2040} l$i; done"), "")
    began = time.monotonic()
    outcome(box.read, "/tmp/l1")
    expect("the read", "quick" if time.monotonic() - began < 3 else "slow", "quick")


def test_files_are_salvaged_after_a_hard_link_was_touched(cluster):
    (box,) = snapshot_after(cluster.start(), "echo >/one; ln /one /two").fork()
    control(verdict(box.exec, "echo new >/one; mv /one /moved"), "")
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    control(verdict(box.exec, "sleep 60"), "excused")
    expect("the salvage", outcome(box.resume, salvaged=True), "done")
    expect("FS-8: the other name", verdict(box.exec, "echo $(cat /two; stat -c %h /two)"), "new 2")


@pytest.mark.bug("US-4", "the upload: Invalid")
def test_an_upload_is_not_failed_by_a_directory_with_a_files_name(yard, sent):
    box = yard.create("base")
    control(verdict(box.exec, "mkdir -p /repo/tests/check"), "")
    expect("the upload", outcome(box.upload, sent, "/repo"), "done")


def test_an_older_mount_leaves_the_images_links_trusted(yard, sent):
    """EC-4"""
    kit = snapshot_after(yard, "mkdir /kit")
    snapshot_after(yard, "mkdir /repo /real; ln -s /real /repo/tests; sleep 0.1").publish("newer-than-its-kit")
    box = yard.create("newer-than-its-kit", mounts={"/kit": (kit, "/kit")})
    box.upload(sent, "/repo")
    expect("the upload", verdict(box.exec, "find /real /repo -type f"), "/real/check")
