# Output that went through `tee` was cut off at random

**Ids.** CL-3. **Found by** the review of 20b9ba7.

**How it showed.** `exec > >(tee log) 2>&1; seq 2000` returned all, some or none of its output, with exit code 0.

**Cause.** A command ended at the instant that its first process did, and later bytes were discarded.

**Fix.** It is now *ending* until its outputs are closed, or have been quiet for half a second with no thread of its session at work, for two seconds at most (`ending.go`). A filter, whose input pipe has no writer left, is waited for
until the timeout, for a minute at most. Those times stop as its deadline would.
While its input has unread bytes it counts as at work, however long it is silent.
The exit status is part of the saved table, and a sandbox with such a command is not left parked.

**Test.** `TestCommandsEnd`: `OutputThroughTeeIsWhole` and `AnEndingOutlastsAPauseAndItsDeadline` failed without the fix. `ALeftoverThatNeverStopsEndsNoLater` holds it to its bounds.
`AFilterThatHasYetToReadIsWaitedFor` is for `exec > >(sleep 3; cat)`, which gave nothing.

**What is left is reported.** A filter that has read all of its input, and then neither computes nor writes for two seconds, is cut short. Two signs of a filter have been built, a closed input and an unread one, and each closed part of this.
What is left has the same state in the kernel as `python3 - <<EOF &` with a server in it: asleep, with an empty input that is closed, and our pipe as its output. Only the future differs.
Waiting for both would hold each such command for a minute, and still cut a filter that takes longer. An error would fail every such start of a server.
So whenever a filter still has the output open at the end, the exit has `output_cut` and a `hint`, and Python warns. `TestSandbox/CutOutputIsSaidToBe` and two tests in [test_clients.py](../../sdk/python/tests/bugs/test_clients.py) check that.
They replace two that asked for the output itself. E2B's protocol has no place for the field.

**The providers** add the hint to stderr. They and `grade` once raised an error for it, which [let any solution avoid its score](leftover-voids-a-grade.md).

**Cost.** `server &` without a redirection takes half a second longer, and two if the server is busy or keeps printing. What it prints meanwhile is in the result.
`echo x | server &` looks like a filter, and takes up to a minute if the server keeps printing or never reads. A filter that takes longer is still cut short, and `hint` says so.

**Attempts to break it.** An independent review broke its first form: `exec > >(sort -n)` of 11 MB and a slow `while read` loop were cut at its bounds. Filters are the answer to that (`AFilterIsWaitedFor`).
`tee | tee`, `setsid tee`, `gzip | gunzip` and a filter that is slow to start held. In a second try a filter on a named FIFO was cut, which is now fixed, and
`exec > >(sleep 3; cat)` gave nothing, which is fixed too.

**Through E2B** the protocol has no place for `output_cut`, so the call ends with a plain error, and a rollout of verifiers with it (`test_a_cut_output_is_an_error`). The cost is the one named above: `python3 - <<EOF &` with a server in it now needs a redirection.
