"""A rollback that cannot succeed leaves its sandbox as it was (FN-1)."""

import pytest

import forkyard

from .outside import SERVER
from .rig import expect

# No test here sends a packet.
EGRESS, SERVICES = {"network": True}, {"services": {"model": f"http://{SERVER}:8000"}}
#: How a program takes a port, and the options with which the platform wants that port itself.
CLASHES = {
    "UDP 53": ("socket.socket(2, 2); s.bind(('', 53))", EGRESS),
    "TCP 1": ("socket.create_server(('', 1))", EGRESS),
    "TCP 2": ("socket.create_server(('', 2))", SERVICES),
}


def snapshots_around(yard, bind):
    """Returns one from before a program has bound a port on all addresses, and one from after."""
    box = yard.create("base")
    early = box.snapshot()
    box.start(["python3", "-c", f"import socket, time; s = {bind}; open('/bound', 'w'); time.sleep(999)"])
    box.exec("until [ -e /bound ]; do sleep 0.05; done")
    return early, box.snapshot()


def generation_after_a_failed_rollback(box, snapshot, **options):
    with pytest.raises(forkyard.Incompatible):
        box.rollback(snapshot, **options)
    return box.info().generation


def test_a_rollback_that_cannot_restore_changes_nothing(yard):
    found = {}
    for port, (bind, options) in CLASHES.items():
        early, bound = snapshots_around(yard, bind)
        children = dict(zip(("resident", "parked", "paused"), early.fork(3, **options), strict=True))
        for child in children.values():
            child.write("/mine", port)
        children["parked"].park()
        children["paused"].pause()
        for state, child in children.items():
            generation = generation_after_a_failed_rollback(child, bound)
            found[port, state] = child.read("/mine").decode() if generation == 1 else "lost"
    expect("the sandboxes' files", found, {(port, state): port for port, state in found})


def test_a_rollback_to_its_own_start_is_tried_too(yard):
    _, bound = snapshots_around(yard, CLASHES["UDP 53"][0])
    (child,) = bound.fork()
    child.exec("pkill python3; while pgrep python3; do sleep 0.05; done; printf kept >/mine")
    child.update(network=True)
    expect("its generation", generation_after_a_failed_rollback(child, bound), 1)
    expect("its file", child.read("/mine"), b"kept")


def test_a_sandbox_that_cannot_start_keeps_its_files_after_a_failed_rollback(yard, shared):
    early, bound = snapshots_around(yard, CLASHES["UDP 53"][0])
    (writer,) = bound.fork()
    writer.write("/mine", "kept")
    (child,) = early.fork(network=True)
    expect("its generation with force", generation_after_a_failed_rollback(child, writer.snapshot(), force=True), 2)
    child = shared.sandbox(child.id)  # a handle that accepts the new generation
    expect("its generation", generation_after_a_failed_rollback(child, bound), 2)
    with pytest.warns(RuntimeWarning):
        child.resume(or_files_only=True)
    expect("its file", child.read("/mine"), b"kept")
