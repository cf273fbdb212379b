# A flood of `madvise` earns `Unavailable`, or has init blamed

**Ids.** CHK-18. It is of the kind of SEC-13.

**How it showed.** The reviewer of the fix of SEC-5 found it. In a restored process with 30,000 mappings, 200 threads repeated `MADV_WIPEONFORK`. Its pause was `Unavailable` for as long as the client tried:
"flood did not stop in time, waiting in `__seccomp_filter`". With `MADV_FREE` the pause was refused, but for "process 1 (init)". Neighbours were not harmed.

**Cause.** There were four.
- Each call is planned in the sandbox's one turn, and `planWipe` reads all of `smaps`. A thread whose call waits for that turn cannot be stopped, and such a wait counts as the host's.
- `MADV_WIPEONFORK` has each paged mapping made plain, and each of those read the whole list of mappings again. For 30,000 that held the gate for many minutes.
- The gate had no order, so a freeze could lose to one call after another. Whoever held it, init was blamed.
- `MADV_FREE` is made as `MADV_DONTNEED`, which waits for the pager at every mapping, and only `SIGKILL` ends that. 200 such calls take longer than a freeze waits.

**Fix.** A thread that waits for its turn gives way when it is to be stopped, and otherwise keeps its place in the queue. The list of mappings is read once, and after a second of converting the gate is given up to a freeze that waits, and the call is made again.
A freeze enters before any call, which starves none that it would not have stopped anyway. If a call keeps it out for 10 s, that call's process is named; another freeze is waited for. A process that is still in one `madvise` after 10 s, though it was answered many times meanwhile, is refused by name.

**Test.** In `TestMemorySurvivesSteps`: `flood_of_advice` and `flood_of_discards`, whose programs did not stop in time without the fix. `wipe_of_many_mappings` checks the bytes of a conversion that a stop meets.
With 20,000 more mappings it had init blamed without the fix. But under the race detector, at a load of 90, it was then once refused by name after 10 s, probably for the one reading of `smaps`, so that size is left to `make known`.
`TestAFreezeEntersBeforeTheCallsThatWait`. Both rows of `test_a_flood_of_advice_is_paused_or_blamed` in [test_floods.py](../sdk/python/tests/bugs/test_floods.py) passed at a load of 86.

**Cost.** A call that waits for its turn has a second goroutine, and looks every 50 ms whether it must give way. One more refusal by name. A host that is starved of processors for 10 s in one such call blames its process.

**Attempts to break it.** The first fix dealt with the first cause alone. A reviewer who did not write it found no lost or doubled call, but that calls which waited over 50 ms lost their order.
In `make known` on c2fb212, at a load of 90, the flood of `MADV_WIPEONFORK` still had init blamed, and that of `MADV_FREE` earned `Unavailable`. That led to the other three.
An independent tester ran both rows of the test of floods on the last fix, which passed. Twelve threads that repeated `MADV_FREE`, `MADV_WIPEONFORK` and
`MADV_DONTNEED`, and checked their bytes, held through snapshots, forks, parks, an offload and pauses.
