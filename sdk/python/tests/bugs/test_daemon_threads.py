"""What sandboxes do with their pipes does not decide how many threads their host's daemon has."""

import os
import time

import pytest

from .rig import compile_c, control, expect, until

pytestmark = pytest.mark.known

# It sends bytes to its stdout until one stays unread, as the relay waits in splice again with the pipe's lock.
# With an argument it only writes a byte.
RELAY = r"""
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>
int ends[2];
void *relay(void *unused) { for (;;) splice(ends[1], 0, 1, 0, 4096, 0); }
int main(int argc, char **argv) {
    struct pollfd unread = {open("/proc/self/fd/1", O_RDONLY), POLLIN};
    pthread_t thread;
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    if (argc > 1) write(1, "x", 1);
    else {
        pthread_create(&thread, 0, relay, 0);
        do write(ends[0], "x", 1), usleep(100000); while (!poll(&unread, 1, 0));
    }
    mkstemp((char[]){"/waiting/XXXXXX"});
    pause();
}
"""
SANDBOXES, COMMANDS = 10, 20


def test_reads_that_wait_behind_a_splice_do_not_keep_a_thread_each(cluster):
    yard = cluster.start()
    box = yard.create("base", memory_mb=64)
    compile_c(box, "relay", RELAY)
    box.exec("mkdir /waiting")
    snapshot, tasks = box.snapshot(), f"/proc/{cluster.part('host0', 'daemon')}/task"

    def threads_added_by(command):
        children = snapshot.fork(SANDBOXES)
        before = len(os.listdir(tasks))
        for child in children:
            for _ in range(COMMANDS):
                child.start(command)
        until(lambda: all(int(c.exec("ls /waiting | wc -l").stdout) == COMMANDS for c in children), "the relays")
        time.sleep(1)
        added = len(os.listdir(tasks)) - before
        print(command, "added", added)
        return "few" if added < SANDBOXES * COMMANDS / 2 else f"{added} more threads"

    control(threads_added_by(["/relay", "plain"]), "few")
    expect(f"behind {SANDBOXES * COMMANDS} splices", threads_added_by(["/relay"]), "few")
