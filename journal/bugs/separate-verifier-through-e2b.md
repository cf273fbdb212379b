# Through E2B, a separate verifier scored a trial that had met a fault

**Status.** Harbor is [refused](../e2b-refusals.md#the-flag-is-removed), with no flag to allow it. That ends this bug, and its tests through E2B are deleted. What follows is how it stood before.

**Ids:** UK-1. An independent check found it. **Partly fixed.**

**How it showed.** A task had `environment_mode = "separate"`, and its host stood still for 2 s, or died. Without `strict.yaml`, a correct solution got a valid reward of 0.

**Cause.** [A fault ends the trial's sandbox](harbor-through-e2b.md), so that no verifier can run there. Harbor passes over artifacts that it cannot collect, and starts another sandbox for such a verifier, which finds no answer.

**Fix.** A gateway remembers the `harbor.context_id` of each trial to which it has reported a fault or a loss, and refuses it any further sandbox (`e2b/frameworks.go`). Harbor draws a new id for each retry.

**Test.** `test_a_harbor_trial_that_has_met_a_fault_gets_no_sandbox_for_its_verifier` in [test_e2b.py](../../sdk/python/tests/test_e2b.py), and `test_a_separate_verifier_scores_no_fault_through_e2b`, under `make known`. Both failed without the fix.

**Cost.** A gateway keeps up to 100,000 such ids in memory. A trial whose fault came after its artifacts were collected loses its reward too.

**Still open.** Another gateway, or one that has restarted, does not know, so behind a load balancer such tasks need `strict.yaml`. One row of the first test is expected to fail. A cure needs a new record in etcd, and a read of it at every create.

**Attempts to break it.** An independent check ran Harbor with a separate verifier: a stalled or killed host left no reward, a retry and a hold scored 1, and a wrong answer, a timeout and `kill -9 -1` scored 0. **One thing broke that had worked** (XK-1): a sandbox whose init dies at its own memory limit is taken for a fault, and has no reward, if `is_running` is called or its next call reaches a gateway that has not served it. That is [fixed](own-memory-limit-through-e2b.md).
