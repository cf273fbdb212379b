# A flood of `madvise` earns `Unavailable`, or has init blamed

**Ids.** CHK-18. It is of the kind of SEC-13.

**How it showed.** In a try at breaking the fix of SEC-5. In a restored process with 30,000 mappings, 200 threads repeated `MADV_WIPEONFORK`. Its pause was `Unavailable` for as long as the client tried:
"flood did not stop in time, waiting in `__seccomp_filter`". With `MADV_FREE` the pause was refused, but for "process 1 (init)". Neighbours were not harmed.

**Cause.** Each call is planned in the sandbox's one turn, and `planWipe` reads all of `smaps`. A thread whose call waits for that turn cannot be stopped, and such a wait counts as the host's.

**Fix.** A thread that waits for that turn now gives way when it is to be stopped, and makes its call again afterwards.

**Still open.** With `MADV_FREE` one pause in four was still refused for "process 1 (init)": the freeze waited 10 s for the gate. What held that has not been found.
The `FREE` row of `test_a_flood_of_advice_is_paused_or_blamed` in [test_floods.py](../sdk/python/tests/bugs/test_floods.py) is expected to fail.

**Test.** `TestMemorySurvivesSteps/flood_of_advice`, whose program did not stop in time without the fix.

**Cost.** A call that waits for its turn looks every 50 ms whether it must give way.

**Attempts to break it.** A reviewer who did not write the fix read it, and found no lost or doubled call. Calls that wait for over 50 ms are no longer served in order, so under its own
flood a sandbox's call has no bound on its wait. The test checks the pause, and not what each call did.

**The fix does not hold on a busy machine.** In `make known` on c2fb212, at a load of 90, the flood of `MADV_WIPEONFORK` had init blamed, and that of `MADV_FREE` earned `Unavailable`.
The first has no mark, and the second's names the other error, so `make known` fails when that happens.
