# A flood of `madvise` earns `Unavailable`, or has init blamed

**Ids.** CHK-18. It is of the kind of SEC-13.

**How it showed.** In a try at breaking the fix of SEC-5. In a restored process with 30,000 mappings, 200 threads repeated `MADV_WIPEONFORK`. Its pause was `Unavailable` for as long as the client tried:
"flood did not stop in time, waiting in `__seccomp_filter`". With `MADV_FREE` the pause was refused, but for "process 1 (init)". Neighbours were not harmed.

**Cause.** Each call is planned in the sandbox's one turn, and `planWipe` reads all of `smaps`. A thread whose call waits for that turn cannot be stopped, and such a wait counts as the host's.

**Fix.** Open.

**Test.** Expected to fail, in [test_floods.py](../sdk/python/tests/bugs/test_floods.py): `test_a_flood_of_advice_is_paused_or_blamed`.
