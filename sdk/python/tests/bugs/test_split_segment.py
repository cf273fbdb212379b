"""A System V segment that a program under ThreadSanitizer has split."""

import pytest

from .rig import control, expect, outcome, verdict

pytestmark = pytest.mark.known

SPLIT = """#include <stdio.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>
int main(void) {
    char *segment = shmat(shmget(IPC_PRIVATE, 8192, 0600), 0, 0);
    *segment = 1;
    if (mprotect(segment + 4096, 4096, PROT_READ)) return 1;
    fclose(fopen("/ready", "w"));
    pause();
}"""


@pytest.mark.bug("GC-1", "the pause: Uncapturable")
def test_a_program_under_thread_sanitizer_can_be_paused_with_a_split_segment(yard):
    def pause(flags):
        with yard.create("base") as box:
            box.write("/p.c", SPLIT)
            start = "setarch -R /p &>/dev/null & until [ -e /ready ]; do sleep 0.02; done"
            control(verdict(box.exec, f"gcc {flags} -o /p /p.c || exit; {start}", timeout=120), "")
            return outcome(box.pause)

    control(pause(""), "done")
    expect("the pause", pause("-fsanitize=thread"), "done")
