"""Open bugs that take a second fault beside a host's or etcd's."""

import os
import signal
import time

import pytest

from .bad_store import Endpoint, Handler, url
from .outside import SERVER, Outside
from .rig import control, expect, outcome, stopped, until, verdict

pytestmark = pytest.mark.known


@pytest.mark.bug("EA-5", "beside a slow store: excused")
def test_an_outage_of_etcd_interrupts_no_command_with_an_outside_connection(cluster):
    Outside(cluster).serve(lambda _: None)
    store = Endpoint({})
    yard = cluster.start("--store", url(store), "--host-lease", "5s")

    def through_an_outage(put_delay):
        with yard.create("base", network=True) as box:
            command = box.start(f"exec 3<>/dev/tcp/{SERVER}/80; touch /ready; sleep 7")
            box.exec("until [ -e /ready ]; do sleep 0.02; done")
            store.put_delay, store.fault = put_delay, "slow to write"
            with stopped(cluster.up.pid):  # it embeds etcd
                time.sleep(4)
            store.fault = None
            return verdict(command.wait)

    until(lambda: any("/enrolled-" in name for name in store.objects.copy()), "the host's lease in the store")
    control(through_an_outage(0), "")
    expect("beside a slow store", through_an_outage(2.2), "")
    control("freezing its" in cluster.log("host0"), False)


@pytest.mark.bug("FN-3", r"the failover took: 2\d")
def test_a_failover_is_in_time_though_a_storage_node_goes_silent(cluster, monkeypatch):
    """Ceph answers nothing for a silent node's objects until it has given that node up. Here it has the packs."""
    store, silent_until, serve = Endpoint({}), 0, Handler.serve
    yard = cluster.start("--store", url(store), "--host-lease", "5s", hosts=2, memory="1GiB")

    def get(self):
        if "/packs/" in self.path:
            time.sleep(max(silent_until - time.monotonic(), 0))
        serve(self)

    monkeypatch.setattr(Handler, "do_GET", get)
    box = yard.create("base", host="host0")
    box.write("/state", "saved")
    box.snapshot()
    os.kill(cluster.part("host0", "daemon"), signal.SIGSTOP)
    died = time.monotonic()
    time.sleep(11)  # its trainer is thinking
    silent_until = time.monotonic() + 9.5
    control(outcome(box.resume), "done")
    control(box.read("/state"), b"saved")
    took = time.monotonic() - died
    expect("the failover took", "in time" if took <= 20 else f"{took:.1f} s", "in time")
