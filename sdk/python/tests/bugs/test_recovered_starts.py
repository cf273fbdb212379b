"""A trial that is recovered must still have what its start began."""

import contextlib
import time

from forkyard._compose_trial import read_services, trial_of
from forkyard._container import Container

from .rig import stopped
from .test_silent_host import start

COMPOSE = """
services:
  main: {image: base, command: sleep infinity}
  side: {image: base, command: python3 -m http.server 7000}
"""


async def test_a_recovered_trial_has_what_its_start_began(cluster, monkeypatch, tmp_path):
    """CON-10 and CON-12."""
    start(cluster)
    monkeypatch.setenv("FORKYARD_RECOVER", "replay")
    (tmp_path / "compose.yaml").write_text(COMPOSE)
    trial = trial_of(await read_services([tmp_path / "compose.yaml"], tmp_path, {}), "main", Container(), {})
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback(trial.stop)
        await trial.start("sidecar", time.time())
        await trial.exec("printf a >>/log")
        old = trial.box
        with stopped(cluster.part(old.host, "daemon")):
            ask = "until curl -sf side:7000 >/dev/null; do sleep 0.1; done; cat /log"
            assert (await trial.exec(ask, timeout=60)).stdout == "a"
        assert trial.box.id != old.id and trial.fault is None
