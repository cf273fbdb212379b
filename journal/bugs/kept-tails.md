# The tails of `keep=` are outside the host's limit on output

**Ids:** GD-13. **Found by** the independent check of afa1f0ce.

**How it showed.** 1,000 running commands with the largest tail made the daemon grow by 700 MiB. At about 2,000, that of a host of 2 GiB died.

**Cause.** Each tail is in the heap, and no pool counts it.

**Fix.** A tail is a buffer of the spool, and a part of a save like any other output. A command whose tail could not be kept whole is `Interrupted`.

**Cost.** The end of such a command may wait for the host's disk. Tails count towards what one save keeps of a sandbox's streams.

**Test.** `test_kept_tails_count_as_output`, which was an expected failure.
