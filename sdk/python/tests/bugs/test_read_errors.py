"""A program never sees a failure of its host's disk, even in a command that is not scored."""

import threading

import pytest

from forkyard import Interrupted, SandboxLost

from .rig import control, expect, verdict
from .test_failing_disk import DATA_MIB

pytestmark = pytest.mark.known


@pytest.mark.bug("RS-3", "while the disk fails: .*Input/output error", sometimes=True)
def test_a_read_waits_for_the_hosts_disk(cluster):
    read = "dd if=/data of=/dev/null bs=1M iflag=direct status=none"
    volume = cluster.volume("hosts", 6000)
    box = cluster.start().create("base")
    control(verdict(box.exec, "head -c 8M /dev/urandom >/data; " + read), "")
    volume.fail_beyond(DATA_MIB)
    cure = threading.Timer(2, volume.fail_beyond, [0])
    cure.start()
    try:
        result = box.exec(read, timeout=30)
    except Interrupted as error:
        result = error.result
    except SandboxLost as error:  # write-back may meet the fault too, which rightly ends the sandbox
        control("has lost a write" in str(error), True)
        return
    finally:
        cure.join()
    expect("while the disk fails", result.stderr.strip(), "")
