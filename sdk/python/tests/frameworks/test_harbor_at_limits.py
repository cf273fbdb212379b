"""CON-7: an agent must not escape its score by staying at its task's own limit."""

import pytest
from harbor_tasks import NATIVE, harbor_run, write_task

THREADS = """python3 -c 'import threading, time
threading.stack_size(65536)
full = open("/full", "w", buffering=1)
while True:
    try:
        threading.Thread(target=time.sleep, args=(999,)).start()
    except RuntimeError:
        print(file=full)
        time.sleep(0.01)' >/dev/null 2>&1 &
until [ -s /full ]; do :; done"""


@pytest.mark.parametrize(
    "solution", [pytest.param("cat /dev/zero >/big", id="disk"), pytest.param(THREADS, id="processes")]
)
def test_a_trial_at_its_own_limit_is_scored(tmp_path, solution):
    config = "[environment]\nmemory_mb = 1024\nstorage_mb = 200\n"
    task = write_task(tmp_path / "task", solution=solution, check="false", config=config)
    (task / "tests/fixture").write_text("x" * 300_000)
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle")
    assert trial.reward == 0, trial.error


def test_a_trial_that_has_removed_the_logs_is_scored(tmp_path):
    task = write_task(tmp_path / "task", solution="rm -rf /logs/*")
    (trial,) = harbor_run(task, tmp_path / "jobs", NATIVE, "-a", "oracle")
    assert trial.reward == 1, trial.error
