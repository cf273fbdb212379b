"""mini-swe-agent fixes a failing test in a sandbox. The model is scripted; put a real one in its place.

pip install mini-swe-agent
"""

from typing import Any

from minisweagent.agents.default import DefaultAgent
from minisweagent.environments.local import LocalEnvironment
from minisweagent.models.test_models import DeterministicModel, make_output

from forkyard import Client, CommandTimeout, Sandbox


class ForkyardEnvironment(LocalEnvironment):
    def __init__(self, box: Sandbox, **config: Any) -> None:
        super().__init__(**config)
        self.box = box

    def execute(self, action: dict, cwd: str = "", *, timeout: int | None = None) -> dict[str, Any]:
        # A timeout is the agent's doing. Any other error is ours, and must not reach the model as an observation.
        try:
            result = self.box.exec(
                f"exec 2>&1\n{action['command']}",
                cwd=cwd or self.config.cwd,
                env=self.config.env,
                timeout=timeout or self.config.timeout,
            )
            output = {"output": result.stdout, "returncode": result.exit_code, "exception_info": ""}
        except CommandTimeout as error:
            output = {"output": error.stdout, "returncode": -1, "exception_info": str(error)}
        self._check_finished(output)
        return output


BUGGY = "def mean(values):\n    return sum(values) // len(values)\n"
TEST = """import unittest
from stats import mean

class Test(unittest.TestCase):
    def test_mean(self):
        self.assertEqual(mean([1, 2]), 1.5)
"""
SCRIPT = [
    "python3 -B -m unittest",
    "cat stats.py",
    "sed -i 's|//|/|' stats.py && python3 -B -m unittest",
    "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT && git diff",
]

if __name__ == "__main__":
    with Client() as yard, yard.create("base") as box:
        box.write("/repo/stats.py", BUGGY)
        box.write("/repo/test_stats.py", TEST)
        box.exec("git init -q && git add .", cwd="/repo")
        print("Before: exit status", box.exec("python3 -B -m unittest", cwd="/repo").exit_code)

        model = DeterministicModel(outputs=[make_output("", [{"command": command}], cost=0) for command in SCRIPT])
        model.config.cost_per_call = 0
        agent = DefaultAgent(
            model, ForkyardEnvironment(box, cwd="/repo"), system_template="Fix bugs.", instance_template="{{task}}"
        )
        print(agent.run("Make the tests pass.")["submission"])
        print("After: exit status", box.exec("python3 -B -m unittest", cwd="/repo").exit_code)
