"""A sandbox that floods its host with calls gets no excuse, and is blamed by name."""

import time

import pytest

from .rig import compile_c, expect, outcome

pytestmark = pytest.mark.known

FLOOD = """
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
enum { PAGE = 4096, PAGES = 30000, HEAP = 16 << 20 };
static char *area;
static void *flood(void *advice) { for (;;) madvise(area, PAGES * PAGE, (long)advice); }
int main(int argc, char **argv) {
    int *heap = malloc(HEAP);
    for (int i = 0; i < HEAP / 4; i++) heap[i] = rand();
    area = mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    fclose(fopen("/ready", "w"));
    while (access("/go", F_OK)) usleep(20000);
    for (int i = 0; i < PAGES; i += 2) mprotect(area + i * PAGE, PAGE, PROT_READ);
    for (int i = 0; i < 200; i++) pthread_create(&(pthread_t){0}, 0, flood, (void *)atol(argv[1]));
    fclose(fopen("/flooding", "w"));
    pause();
}
"""


@pytest.mark.parametrize("advice", [pytest.param(18, id="WIPEONFORK"), pytest.param(8, id="FREE")])
def test_a_flood_of_advice_is_paused_or_blamed(cluster, advice):
    with cluster.start(patience=5).create("base", memory_mb=256) as parent:
        compile_c(parent, "flood", FLOOD)
        parent.exec(f"/flood {advice} &>/dev/null & until [ -e /ready ]; do sleep 0.02; done")
        (box,) = parent.snapshot().fork()
    box.exec("touch /go; until [ -e /flooding ]; do sleep 0.02; done")
    time.sleep(3)
    got = outcome(box.pause)
    print(got)
    expect("a pause", "done" if got.startswith("Uncapturable") and "(flood)" in got else got, "done")
