"""Keys, where a repeat meets a rollback, a deletion or other input."""

import pickle
import subprocess

import pytest

from forkyard import AlreadyExists, Interrupted, NotFound

from .rig import BINARY


@pytest.fixture
def box(yard):
    with yard.create("base", memory_mb=256) as box:
        yield box


def test_a_rollback_to_a_descendant_runs_no_command_twice(box):
    """RD-7."""
    box.exec("echo once >>/log", key="turn")
    with box.snapshot().fork()[0] as child, child.snapshot().fork()[0] as grandchild:
        assert grandchild.exec("echo its own", key="turn").stdout == "its own\n"
        box.rollback(grandchild.snapshot())
    with pytest.raises(Interrupted, match="has run"):
        box.exec("echo once >>/log", key="turn")
    assert box.read("/log") == b"once\n"


def test_a_key_gives_no_snapshot_of_what_was_undone(box):
    """RD-17."""
    before = box.snapshot(key="before")
    box.snapshot(key="turn")
    box.rollback(before)
    box.snapshot()
    assert box.snapshot(key="before").id == before.id
    with pytest.raises(AlreadyExists, match="undone"):
        box.snapshot(key="turn")


def test_a_key_is_for_one_terminal_and_one_rollback(box):
    """RD-19."""
    first, second = box.snapshot(), box.snapshot()
    box.rollback(first, key="back")
    box.rollback(first, key="back")
    with pytest.raises(AlreadyExists):
        box.rollback(second, key="back")
    box.start("cat", key="reader", keep_stdin=True)
    with pytest.raises(AlreadyExists):
        box.start("cat", key="reader", keep_stdin=True, pty=(24, 80))


def test_no_input_is_other_input(box):
    """CY-5."""
    box.exec("cat", stdin="first", key="k")
    with pytest.raises(AlreadyExists):
        box.exec("cat", key="k")


def test_a_handle_gets_no_other_state_under_its_id(yard, box):
    """OV-1, EB-2. The id is changed here, as only a restore or a long wait gives one out again."""
    old = box.snapshot(key="ready")
    box.write("/later", "")
    later = box.snapshot()
    old._inner.id = later.id
    old = pickle.loads(pickle.dumps(old))
    others = lambda: later.fork(files={"/opt": old}), lambda: box.rollback(old), lambda: old.publish("stale")
    for use in old.fork, old.info, old.log, *others:
        with pytest.raises(NotFound, match="another state"):
            use()
    old.delete()
    later.info()


def test_a_paused_sandbox_that_was_rolled_back_can_be_forked(yard, box):
    """EB-1."""
    box.rollback(box.snapshot())
    box.pause()
    child = subprocess.run([BINARY, "fork", box.id], check=True, stdout=subprocess.PIPE, text=True).stdout
    yard.sandbox(child.strip()).destroy()


def test_a_key_gives_no_undone_snapshot_once_the_rollbacks_own_is_deleted(box):
    """RD-17, EB-4."""
    first = box.snapshot(key="first")
    with box.snapshot() as before:
        box.snapshot()
        box.snapshot(key="turn")
        box.rollback(before)
    with pytest.raises(AlreadyExists):
        box.snapshot(key="turn")
    later = box.snapshot(key="later")
    box.snapshot().delete()
    assert (box.snapshot(key="first").id, box.snapshot(key="later").id) == (first.id, later.id)
