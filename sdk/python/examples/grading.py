"""Roll a task out in a shell, grade each rollout in a clean fork, and read afterwards why one has failed."""

import uuid

from forkyard import Client

TASK = """
mkdir /repo
echo 'def double(n): return n + 2' >/repo/numbers_.py
echo 'cd /repo && python3 -c "from numbers_ import double; assert double(5) == 10"' >/grade.sh
"""
# A stand-in for the model. The second rollout rewrites the grader.
ROLLOUTS = [
    ["cd /repo", "seq 1000000", "sed -i 's/+/*/' numbers_.py"],
    ["cd /", "echo true >grade.sh"],
]

with Client() as yard:
    with yard.run(uuid.uuid4().hex[:8]) as run:
        box = yard.create("base")
        box.exec(TASK)
        task = box.snapshot()
        # With keys, a trainer that is restarted gets the same sandboxes and results, and runs nothing twice.
        for rollout, turns in zip(task.fork(2, key="step-1"), ROLLOUTS, strict=True):
            shell = rollout.shell()
            for number, turn in enumerate(turns):
                result = shell.run(turn, key=f"turn-{number}", timeout=60, keep=(6, 8))
                print(f"{turn}: {result.stdout!r}, {result.cpu_seconds:.3f} s of CPU, {result.peak_memory >> 20} MiB")
            # Only /repo is the rollout's. A grader that the platform holds up is run again in another fork.
            reward = int(task.grade("sh /grade.sh", files={"/repo": rollout}, timeout=60).exit_code == 0)
            rollout.update(labels={"reward": str(reward)})
            print("Reward", reward)

    for log in yard.logs(labels=run.labels | {"reward": "0"}).values():
        print("One that failed ended with:", log.entries[-1].command)
