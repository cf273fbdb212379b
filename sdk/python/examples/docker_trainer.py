"""A trainer that knows only Docker: it prepares a task once, and each rollout is a fork of that.

Run it with the variables of `forkyard up`'s env file. It needs `pip install docker`.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import docker  # type: ignore[import-untyped]

engine = docker.DockerClient(os.environ["FORKYARD_DOCKER_HOST"])
task = engine.containers.run("base", "sleep 1h", detach=True, working_dir="/repo")
task.exec_run(["sh", "-c", "echo 'def add(a, b): return a - b' >calc.py"])
image = task.commit()
task.remove(force=True)


def rollout(operator: str) -> bool:
    container = engine.containers.run(image, detach=True, network_mode="none")
    try:
        container.exec_run(["sed", "-i", f"s/-/{operator}/", "calc.py"])
        return bool(container.exec_run(["python3", "-c", "import calc; assert calc.add(2, 3) == 5"]).exit_code == 0)
    finally:
        container.remove(force=True)


with ThreadPoolExecutor() as pool:
    print("Rewards:", list(pool.map(rollout, "*+%")))
image.remove()
