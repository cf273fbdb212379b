# The tails of `keep=` are outside the host's limit on output

**Ids:** GD-13, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** 1,000 running commands with the largest tail made the daemon grow by 700 MiB. At about 2,000, that of a host of 2 GiB died.

**Cause.** Each tail is in the heap, and no pool counts it.

**Status.** No fix has been tried. Tails could be buffers of the spool, with `Interrupted` for one that it has dropped.

**Test.** `test_kept_tails_count_as_output`, expected to fail under `make known`.
