"""A sample's time limit is judged by what the cluster did before it passed."""

import asyncio
import time

import inspect_ai
from inspect_ai.dataset import Sample
from inspect_ai.scorer import Score, scorer
from inspect_ai.solver import solver
from inspect_ai.util import sandbox, time_limit

from forkyard.inspect import ForkyardSandboxEnvironment as Provider


def test_a_scorers_wait_does_not_void_an_earlier_timeout(tmp_path):
    """UCN-1."""

    @solver
    def think():
        async def solve(state, generate):
            sandbox().as_type(Provider)._trial._timed_from -= 9999  # so that a busy machine is no excuse
            with time_limit(0.1):
                await asyncio.sleep(9999)

        return solve

    @scorer(metrics=[])
    def queued():
        async def score(state, target):
            result = await sandbox().exec(["true"])
            sandbox().as_type(Provider)._trial._delays.waited_since(time.monotonic() - 5)  # as for its turn
            return Score(value=int(result.success))

        return score

    task = inspect_ai.Task([Sample(input="-")], solver=think(), scorer=queued(), sandbox="forkyard")
    (log,) = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none", fail_on_error=False)
    (sample,) = log.samples
    assert (sample.limit.type, sample.error, sample.scores["queued"].value) == ("time", None, 1)
