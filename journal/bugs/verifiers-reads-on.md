# Through E2B, verifiers and Inspect scored a program that we had interrupted

**Ids:** TK-11, TK-14, BK-7. Independent checks found them.

**How it showed.** With etcd away for 12 s, a passing test under `timeout 12` gave `run_program` the exit code 124, and no error. Inspect ran an interrupted command a second time, and scored that.

**Cause.** verifiers takes any exception for a dropped stream, and then reads the exit code from a file. Inspect repeats a command after any exception.

**Fix.** A fault ends a sandbox of either, [as it does one of Harbor's](harbor-through-e2b.md). It is known by its metadata, `runtime=verifiers` or `created_by=inspect-ai`. A gateway that stops ends those of Harbor and Inspect whose streams it cuts; verifiers connects again.

**Test.** `test_a_fault_sticks_to_a_frameworks_rollout` and `test_a_gateway_that_stops_times_no_command_out`, which failed without the fix.

**Cost.** Such a rollout loses its sandbox at its first fault.

**A bug of the fix.** Inspect takes "sandbox not found" for a timeout, so an independent check's correct sample was scored as wrong (BK-7). The gateway that has ended a sample now answers its calls with 401, which Inspect neither
repeats nor scores. `test_a_fault_sticks_to_a_frameworks_rollout` failed before. Other gateways, and sandboxes that are lost, were [mended later](lost-sample-through-e2b.md).
**Attempts to break it.** An independent check reran both first scripts, which pass. **One thing broke that had worked** (BK-7). To E2B's SDK an ended sandbox is a kind of timeout, so Inspect's second try raised `TimeoutError`. A scorer that takes that for the program's, as is usual, scored a correct sample as wrong in 2 of 2 runs.
