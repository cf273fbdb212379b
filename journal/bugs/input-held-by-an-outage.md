# A gateway's outage was scored, for input and for a first caller

**Ids.** RD-3 (CY-1), RD-4. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**How it showed.** A command that waited for its streamed input while the gateway was away was `CommandTimeout` (RD-3). `start` and at once `wait` was `LimitExceeded`, as the command had dropped output that nobody had asked for (RD-4).

**Cause.** Only a wait for a caller to take output counted as lost time.

**Fix.** A command that has had all its input so far is interrupted if its call is cut for over a second with that open, or if a retry of `Input` says that it was held up as long (`held_us`). A repeat of its key by a new call is no such cut. The clients raise `Interrupted` for the lost start of an output if a try had failed before they got through.

**Cost.** Such a command is interrupted even if it was not reading. Clients of afa1f0ce get only the first of these rules. The Go client does not notice a lone gateway that hangs and then answers.

**Test.** The first three in `test_absent_callers.py`, which failed without the fix. A gateway that hangs has no test.
