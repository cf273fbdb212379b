"""A step's timeout is judged by what the cluster did during that step."""

import os
from pathlib import Path

from harbor_tasks import NATIVE, harbor_run, write_task


def test_a_wait_before_a_step_does_not_void_its_timeout(tmp_path, monkeypatch):
    """UCN-1."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
    task = write_task(tmp_path / "task", config='[agent]\ntimeout_sec = 1\n[[steps]]\nname = "one"\n', check="false")
    (task / "steps" / "one").mkdir(parents=True)
    for part in ("instruction.md", "tests", "solution"):
        (task / part).rename(task / "steps" / "one" / part)
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "slow_agents:Delayed")
    assert trial.reward == 0, trial.error
