"""Requests that are sent again, and the timers around them."""

import time

import pytest
import test_services
from bugs.rig import expect, verdict
from test_services import ASK, OLD

pytestmark = pytest.mark.known
cluster, yard, model = test_services.cluster, test_services.yard, test_services.model


@pytest.mark.parametrize(
    "then", ["", pytest.param("|| exit 1", marks=pytest.mark.bug("SD-13", r"after a pause: .*\[exit 1\]"))]
)
def test_a_second_try_does_not_use_up_a_later_limit(yard, model, then):
    box = yard.create(services={"model": OLD})
    command = box.start(f"timeout 11 sh -c '{ASK}; sleep 5' {then}")
    model.next()
    time.sleep(4)
    box.pause()
    box.resume()
    again = model.next()
    time.sleep(4)
    again.rest.put(b"answer")
    expect("after a pause", verdict(command.wait), "8000 answer", "excused")
