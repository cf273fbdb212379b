"""Writes tasks for Harbor, runs its command line, and reads what became of each trial."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

NATIVE = "forkyard.harbor:ForkyardEnvironment"


def write_task(directory, *, dockerfile="FROM base\n", solution="true", check="true", config="", files=None):
    """The reward is 1 if `check` succeeds."""
    contents = {
        "task.toml": f'version = "1.0"\n{config}',
        "instruction.md": "Do it.",
        "environment/Dockerfile": dockerfile,
        "solution/solve.sh": f"#!/bin/bash\n{solution}\n",
        "tests/test.sh": f"#!/bin/bash\n(set -ex\n{check}\n)\necho $(($? == 0)) >/logs/verifier/reward.txt\n",
        **{f"environment/{name}": data for name, data in (files or {}).items()},
    }
    for name, data in contents.items():
        path = directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data.encode() if isinstance(data, str) else data)
        path.chmod(0o755)
    return directory


def write_installing_task(directory, cpu_seconds):
    """A task whose ENTRYPOINT burns CPU, as an install does, and leaves a server that knows a random number."""
    install = f"""#!/bin/bash
python3 -c 'import time
while time.process_time() < {cpu_seconds}: sum(range(10000))'
cat /proc/sys/kernel/random/uuid >/srv/installed
python3 -m http.server -d /srv 8000 2>/dev/null &
exec "$@"
"""
    return write_task(
        directory,
        dockerfile='FROM base\nCOPY install /\nENTRYPOINT ["/install"]\n',
        files={"install": install},
        config='[environment.healthcheck]\ncommand = "curl -sf localhost:8000/installed"\nretries = 120\n',
        solution="echo mine >>/srv/work; curl -s localhost:8000/installed >/logs/agent/installed",
        check='[ "$(curl -s localhost:8000/work)" = mine ]',
    )


@dataclass
class Outcome:
    task: str
    #: None unless the trial was scored.
    reward: float | None
    #: The exception's type and message, or empty.
    error: str
    directory: Path


def outcomes(jobs):
    found = []
    for path in sorted(jobs.glob("*/*/result.json")):
        result = json.loads(path.read_text())
        error = result["exception_info"]
        reward = (result["verifier_result"] or {}).get("rewards", {}).get("reward")
        text = f"{error['exception_type']}: {error['exception_message']}" if error else ""
        found.append(Outcome(result["task_name"], reward, text, path.parent))
    return found


def harbor_run(tasks, jobs, provider, *flags):
    command = ["harbor", "run", "-q", "-y", "-p", tasks, "-o", jobs, "-e", provider, "-n", "16", *flags]
    done = subprocess.run(command, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return outcomes(jobs)
