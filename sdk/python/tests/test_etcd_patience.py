"""By default, a call waits out ten minutes without etcd. The gateway's error is real, and the client's clock is not."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from bugs.rig import Cluster, stopped

from forkyard import Unavailable, _transport


def test_an_outage_of_etcd_has_a_patience_of_its_own(monkeypatch):
    with contextlib.closing(Cluster()) as cluster:
        yard = cluster.start(patience=0)
        with stopped(cluster.up.pid), pytest.raises(Unavailable, match="etcd") as away:  # `up` embeds etcd
            yard.create()

    async def gives_up_after(patience, error):
        attempts = _transport.Attempts(patience, None)
        for now in 0, 89, 90, 599, 688, 689:
            monkeypatch.setattr(_transport, "time", SimpleNamespace(monotonic=lambda now=now: now))
            try:
                await attempts.failed(error)
            except Unavailable:
                return now

    cases = (None, away.value), (None, Unavailable("another")), (89, away.value)
    assert [asyncio.run(gives_up_after(*case)) for case in cases] == [689, 90, 89]
