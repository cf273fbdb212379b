# A slow first write was called `Uncapturable`

**Ids:** KN-14. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A snapshot that met the copy of a large inherited file from a slow store was refused as the program's doing. A stopping host would have killed its processes.

**Cause.** A freeze waited ten seconds for the gate, whoever held it.

**Fix.** It waits for as long as a copy is under way. The capture's own limit of two minutes then gives `Unavailable`.

**Test.** `TestAFreezeWaitsOutASlowCopy` (process), which failed without the fix, and `test_a_slow_copy_is_not_called_uncapturable` (`make known`).

**Cost.** A capture waits for the copy, which now [reports its progress](pause-gives-up-for-size.md).

**Attempts to break it.** An independent review stopped lazyfs for 0.7 s at a time, for 25 s, under the first write to a mapped file of 150 MiB. A pause, a park and a snapshot each waited and succeeded, and the file and its mapping were right.
