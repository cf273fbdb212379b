"""However a sandbox is resumed, its caller hears what the pause could not keep."""

import contextlib
import subprocess

import pytest
from conftest import BINARY

from forkyard import Client, NotFound

#: Its system call cannot be redirected, so its files' numbers may change.
ODD = """#include <unistd.h>
asm("cramped: .cfi_startproc; jz 1f; jc 2f; 1: syscall; 2: inc %eax; ret; .cfi_endproc");
int main(void) { if (fork() == 0) pause(); }"""


def test_every_way_of_resuming_warns(labels):
    with Client() as yard, yard.create("base", labels=labels) as box:
        assert box.exec("gcc -xc -o /odd -", stdin=ODD).exit_code == 0

        def pause():
            box.exec("pkill odd; /odd >/dev/null 2>&1")
            box.pause()

        for resume in (
            box.resume,
            lambda: yard.resume(labels=labels),
            lambda: box.exec("true"),
            lambda: box.start("true"),
            lambda: box.read("/etc/hostname"),
            lambda: box.stat("/"),
            lambda: box.stat("/missing"),
        ):
            pause()
            with pytest.warns(RuntimeWarning, match=rf"{box.id}: .*\(odd\)") as warned, contextlib.suppress(NotFound):
                resume()
            assert sum(each.category is RuntimeWarning for each in warned) == 1

        pause()
        assert "(odd)" in subprocess.run([BINARY, "exec", box.id, "--", "true"], capture_output=True, text=True).stderr
