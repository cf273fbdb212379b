"""A host whose disk something else has filled."""

import os
import shutil

import pytest

from .rig import begin, expect, finish, outcome, sh, until


@pytest.mark.parametrize("shared_mib", [1, 32])
def test_a_pause_needs_no_room_that_others_can_take(cluster, shared_mib):
    volume = cluster.volume("hosts", 3000)
    yard = cluster.start(memory="1GiB", patience=5)
    box = yard.create("base")
    program = f"""data = os.urandom({shared_mib} << 20); shared = mmap.mmap(-1, len(data)); shared.write(data)
midway()
print(shared[:] == data)"""
    command = begin(box, program)
    yard.evict()  # or its cache would make room
    sh('sync -f "$1"', volume.at)
    volume.fill(leaving_mib=40)
    until(lambda: yard.status().hosts[0].load.disk_free < 512 << 20, "the host to notice", every=0.1)
    with open(volume.at / "ballast", "ab") as ballast:  # the host may have made some room meanwhile
        rest = shutil.disk_usage(volume.at).free - (1 << 20)
        os.posix_fallocate(ballast.fileno(), ballast.tell(), rest)
    expect("on a full disk", outcome(box.pause), "done")
    (volume.at / "ballast").unlink()
    until(lambda: yard.status().hosts[0].load.disk_free > 2100 << 20, "the host to notice", every=0.1)
    expect("afterwards", finish(box, command), "True")
