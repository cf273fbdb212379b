"""Open bugs of the provider for Inspect."""

import inspect_ai
import pytest
from inspect_ai.dataset import Sample

pytestmark = pytest.mark.known


@pytest.mark.bug("TK-16", "--no-sandbox-cleanup, under which")
def test_a_task_runs_without_cleanup(tmp_path):
    task = inspect_ai.Task([Sample(input="-")], sandbox="forkyard")
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none", sandbox_cleanup=False)
    assert log.status == "success", log.error.message
