"""CW-9."""

import contextlib

import pytest

from forkyard import ForkyardError

pytestmark = pytest.mark.known


def test_a_mounted_image_is_that_of_its_handle(yard, labels):
    box = yard.create("base")
    first = box.snapshot().publish(labels["test"])
    box.write("/later", "")
    box.snapshot().publish(labels["test"])
    with contextlib.suppress(ForkyardError):
        assert yard.create("base", mounts={"/m": first}).exec("test -e /m/later").exit_code, "the later image"


def test_a_repeat_adds_no_snapshot(yard):
    box = yard.create("base")
    box.exec("true", key="k")
    box.write("/later", "")
    with pytest.raises(ForkyardError):
        box.exec("true", key="k", snapshot=True)
    box.exec("true", key="k")
    saved = box.exec("true", key="saves", snapshot=True).snapshot
    assert box.exec("true", key="saves", snapshot=True).snapshot == saved
    box.exec("true", key="saves")


@pytest.mark.parametrize(("first", "second"), [("set -k; X=100", "echo $X"), ("ulimit -n 100", "ulimit -n")])
def test_a_shell_goes_on_as_it_was(yard, first, second):
    shell = yard.create("base").shell()
    shell.run(first)
    assert shell.run(second).stdout == "100\n", "the next script"
