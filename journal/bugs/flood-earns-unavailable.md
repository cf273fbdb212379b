# A flood of `madvise` earns `Unavailable`, or has init blamed

**Ids.** CHK-18, and CHK-20, which came with the fix. It is of the kind of SEC-13.

**How it showed.** The review of the fix of SEC-5 found it. In a restored process with 30,000 mappings, 200 threads repeated `MADV_WIPEONFORK`. Its pause was `Unavailable` for as long as the client tried:
"flood did not stop in time, waiting in `__seccomp_filter`". With `MADV_FREE` the pause was refused, but for "process 1 (init)". Neighbours were not harmed.

**Cause.** There were four.
- Each call is planned in the sandbox's one turn, and `planWipe` reads all of `smaps`. A thread whose call waits for that turn cannot be stopped, and such a wait counts as the host's.
- `MADV_WIPEONFORK` has each paged mapping made plain, and each of those read the whole list of mappings again. For 30,000 that held the gate for many minutes.
- The gate had no order, so a freeze could lose to one call after another. Whoever held it, init was blamed.
- `MADV_FREE` is made as `MADV_DONTNEED`, which waits for the pager at every mapping, and only `SIGKILL` ends that. 200 such calls take longer than a freeze waits.

**Fix.** A thread that waits for its turn gives way when it is to be stopped, and otherwise keeps its place in the queue. The list of mappings is read once, and after a second of converting the gate is given up to a freeze that waits, and the call is made again.
A freeze enters before any call, which starves none that it would not have stopped anyway. If a call keeps it out for 10 s, that call's process is named; another freeze is waited for. A process that is still in one `madvise` after 10 s, though it was answered many times meanwhile, is refused by name.

**Test.** In `TestMemorySurvivesSteps`: `flood_of_advice` and `flood_of_discards`, whose programs did not stop in time without the fix. `wipe_keeps_the_bytes` checks the bytes of a conversion that a stop meets, and passes without the fix too.
With 20,000 more mappings, as `wipe_of_many_mappings`, it had init blamed without the fix. But under the race detector, at a load of 90, it was then once refused by name after 10 s, probably for the one reading of `smaps`, which was not measured.
That is CHK-20, which CI found. The case is unchanged, and runs under `make known`: [slow_conversion_test.go](../../internal/sandbox/process/slow_conversion_test.go).
`TestAFreezeEntersBeforeTheCallsThatWait`. Both rows of `test_a_flood_of_advice_is_paused_or_blamed` in [test_floods.py](../../sdk/python/tests/bugs/test_floods.py) passed at a load of 86.

**Cost.** A call that waits for its turn has a second goroutine, and looks every 50 ms whether it must give way. One more refusal by name.

**Attempts to break it.** The first fix dealt with the first cause alone. An independent review found no lost or doubled call, but that calls which waited over 50 ms lost their order.
In `make known` on c2fb212, at a load of 90, the flood of `MADV_WIPEONFORK` still had init blamed, and that of `MADV_FREE` earned `Unavailable`. That led to the other three.
An independent check ran both rows of the test of floods on the last fix, which passed. Twelve threads that repeated `MADV_FREE`, `MADV_WIPEONFORK` and
`MADV_DONTNEED`, and checked their bytes, held through snapshots, forks, parks, an offload and pauses.
Another independent check compared the marked test of CHK-20 with the case that failed: it has the same 1,200 and 20,000 mappings and the same stop, and `flood_of_discards` has its 400 threads. The marked test does run that case, which passed twice, in about a second.
But `make known` does not use the race detector, without which CHK-20 had not shown by then, and CI no longer has the case that had init blamed. The change that counts a thread's waits after 30 ms, and not after 200 rounds, was only read; nothing was found.

## The host's own slowness (CHK-20)
**Fix.** A call is not blamed if, of those 10 s, the thread of ours that works for it has waited a quarter for a processor, as `schedstat` shows. The freeze waits on, and after 40 s fails as the host's trouble.
How long the program's own thread has waited is not counted, as its sandbox can choose that.

**Test.** `TestACallIsNotBlamedForTheHostsLackOfProcessors` starves that thread, and had the process refused without the fix. The first case was also run at nice 19 beside two loops on one core, once each:
it was refused without the fix, and stopped with it. At that speed its program then missed the test's minute for an answer.

**Cost.** Two reads of `/proc` for each freeze. On a starved host a call that truly is too slow earns `Unavailable` after 40 s, and not a refusal by name after 10.

**Attempts to break it.** An independent check paused both floods beside six busy loops of the same sandbox, on three cores of a crowded machine. They were paused, in 1 and 9 s.
No call kept the gate for 10 s, so the new branch was only read.

## A flood of `MADV_FREE` on a loaded machine
**How it showed.** At a load of some hundreds, `test_a_flood_of_advice_is_paused_or_blamed[FREE]` got `Unavailable`: "flood did not stop in time, waiting in 0".

**Cause.** It was found by reading. "0" is the `wchan` of a thread that is runnable, and `/proc` then does not show its call. The freeze looked once, as its time ran out, so it missed the `madvise` of threads that were waiting for a core.

**Fix.** It looks every 100 ms (`process/discards.go`). An interrupted thread cannot leave its call without stopping, so one sighting is enough. The test is unchanged.
