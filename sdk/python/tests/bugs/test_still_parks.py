"""COR-5. While a sandbox with `still_between_calls` is parked, its timeouts run only until it has something to do."""

import time

from .rig import expect, verdict


def test_only_the_time_that_a_still_job_would_have_slept_is_scored(shared):
    scripts = {"sleep 3; sleep 0.1; echo done": "done", "sleep 10; echo done": "CommandTimeout"}
    with shared.create("base", still_between_calls=True) as a, shared.create("base", still_between_calls=True) as b:
        jobs = []
        for box, script in zip((a, b), scripts, strict=True):
            jobs.append(box.start(script, timeout=6))
            time.sleep(0.5)
            box.park()
        time.sleep(11)
        expect("after the park", [verdict(job.wait) for job in jobs], list(scripts.values()))
