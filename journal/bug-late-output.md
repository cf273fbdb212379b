# Output that went through `tee` was cut off at random

**Ids.** CL-3

**How it showed.** `exec > >(tee log) 2>&1; seq 2000` returned all, some or none of its output, with exit code 0.

**Cause.** A command ended at the instant that its first process did, and later bytes were discarded.

**Fix.** It is now *ending* until its outputs are closed, or have been quiet for half a second with no thread of its session at work, for two seconds at most (`ending.go`). A filter, whose input pipe has no writer left, is waited for
until the timeout, for a minute at most. Those times stop as its deadline would.
The exit status is part of the saved table, and a sandbox with such a command is not left parked.

**Test.** `TestCommandsEnd`: `OutputThroughTeeIsWhole` and `AnEndingOutlastsAPauseAndItsDeadline` failed without the fix. `ALeftoverThatNeverStopsEndsNoLater` holds it to its bounds.
For what is still open, `test_a_slow_filters_output_arrives` in [test_clients.py](../sdk/python/tests/bugs/test_clients.py) is expected to fail, in `make known`.

**Cost.** `server &` without a redirection takes half a second longer, and two if the server is busy or keeps printing. What it prints meanwhile is in the result.
`echo x | server &` looks like a filter, and takes up to a minute if the server keeps printing. A filter that takes longer, or is idle for two seconds, is still cut short; `hint` reports the first.

**Attempts to break it.** A reviewer who did not write the fix broke its first form: `exec > >(sort -n)` of 11 MB and a slow `while read` loop were cut at its bounds. Filters are the answer to that (`AFilterIsWaitedFor`).
`tee | tee`, `setsid tee`, `gzip | gunzip` and a filter that is slow to start held. In a second try a filter on a named FIFO was cut, which is now fixed, and
`exec > >(sleep 3; cat)` gave nothing, which is not: it cannot be told from a server that is idle.
