# Through E2B, a hold of over a minute is scored

**Status.** Harbor and Inspect are [refused](../e2b-refusals.md#the-flag-is-removed), with no flag to allow it. That ends the wrong rewards. A plain caller still gets the SDK's own timeout, which is a part of CL-13: `test_e2b_does_not_call_a_long_hold_a_timeout` is expected to fail. What follows is how it stood before.

**Ids:** GK-1. An independent check found it. It is **open.**

**How it shows.** A Harbor trial had 900 s and `strict.yaml`. It was held for 70 s between two commands, and was scored a valid 0. Under Inspect a scorer's command with `timeout=600` and `timeout_retry=False` raised `TimeoutError`, and the score was I. No timeout of either framework had passed.
With E2B's asynchronous SDK alone, `commands.run(timeout=600)` raises `TimeoutException` after 60 s of a hold. With the other SDK that command waits, but `files.exists` raises the same, and `files.read` raises `httpx.ReadTimeout`.

**Control.** Held for 20 s, Harbor scores 1. Held for 5 s, Inspect scores C.

**Cause.** The SDK gives a call 60 s to be answered, or a command 60 s to start: its `request_timeout`. The gateway guards only the command's `timeout`, and ends no trial whose caller has left. `strict.yaml` does not name `TimeoutException`.
By reading, Inspect's default retries are no cure: they cut the command's limit to 60 s and then to 30 s.

**Fix.** None has been tried. This is what the check proposes. End a framework's trial when its caller leaves a call that has waited for a hold for over 50 s and has not started. Those trials would be lost, and not scored.
It was found too late for that to be safe. The gateway would destroy a held sandbox on a guess at why its caller left, and a caller can set another `request_timeout`. Naming `TimeoutException` in `strict.yaml` would excuse a command's true timeout too.
Our own providers do not use E2B's SDK.

**Test.** `test_harbor_scores_no_hold_of_over_a_minute_through_e2b` and `test_inspect_scores_no_hold_of_over_a_minute_through_e2b` in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py) are expected to fail, under `make known`.
