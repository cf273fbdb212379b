"""The tests of open bugs. Each is marked as expected to fail, and many harm their cluster, so they have their own."""

import contextlib

import pytest

from forkyard import Client

from .rig import Cluster


@pytest.fixture
def cluster():
    """A cluster that the test starts, and may break."""
    with contextlib.closing(Cluster()) as own:
        yield own


@pytest.fixture(scope="module")
def shared():
    with contextlib.closing(Cluster()) as one:
        yield one.start(memory="3GiB")


@pytest.fixture
def yard(shared, request):
    """A client of one host, for a test that harms only its own sandboxes."""
    # Some bugs give errors that a client repeats. Those that CI runs do not, and there a machine may be slow.
    with Client(patience=5) if request.node.get_closest_marker("known") else Client() as client:
        yield client
    if ids := [info.id for info in shared.sandboxes()]:
        shared.destroy(ids)
