import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("training_step", ["paused 32 rollouts", "Task 0: 16 of 16 solved", "Task 1: 16 of 16 solved"]),
        ("grading", ["[... 6888882 bytes left out ...]", "Reward 1", "ended with: echo true >grade.sh"]),
        ("tree_search", ["only: ['triple', 'triple', 'double', 'add four']"]),
        ("docker_trainer", ["Rewards: [False, True, False]"]),
        ("swe_agent", ["Before: exit status 1", "+    return sum(values) / len(values)", "After: exit status 0"]),
    ],
)
def test_example(name, expected):
    script = Path(__file__).parents[1] / "examples" / f"{name}.py"
    output = subprocess.run([sys.executable, script], stdout=subprocess.PIPE, text=True, check=True).stdout
    for line in expected:
        assert line in output
