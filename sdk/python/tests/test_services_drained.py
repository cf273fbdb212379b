"""An agent whose host is drained while it waits for its model."""

import time

import pytest
import test_services
from bugs.rig import background
from test_services import OLD

pytestmark = pytest.mark.known
cluster, yard, model = test_services.cluster, test_services.yard, test_services.model


def test_a_call_after_a_drain_waits_for_an_agents_answer(cluster, yard, model):
    """RE-3."""
    box = yard.create(services={"model": OLD})
    ask = "from urllib.request import urlopen; print(urlopen('http://model').read())"
    box.exec(f'python3 -c "{ask}" &>/answer &')
    model.next()
    assert cluster.cli("drain", box.info().host).returncode == 0
    time.sleep(20)
    reading = background(box.exec, "cat /answer")
    again = model.next()
    time.sleep(1)
    again.rest.put(b"answer")
    assert reading.result().stdout == "b'8000 answer'\n"
