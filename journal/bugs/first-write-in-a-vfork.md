# A first write by the child of a `vfork` stopped its sandbox for good

**Status.** What is left is an explicit error, or a limit of overlayfs: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** UC-1. The hang is fixed; a file that is mapped is open. **Found by** an independent check.

**How it showed.** In a fork, `posix_spawn` redirected output into an inherited file that `tail -f` had open. It never returned, the whole sandbox stood still, the command was a `CommandTimeout`, and a pause was refused.

**Cause.** To give readers new descriptions we hold the writer and stop all others. The parent of a `vfork` cannot stop before its child goes on. That passed for the host's trouble, so the call was made again, every 10 s.

**Fix.** A writer that shares its parent's memory is treated as one that a debugger has: nothing is stopped, and it makes an ordinary copy. Readers that use `read` see the new bytes.

**What is left.** As under a debugger, the open fails with `ETXTBSY` if the file is mapped shared, and a later mapping through an older descriptor shows the old bytes. So does a mapping from before,
if the file's attributes had been copied up. Holes are copied too. To do better, a stop would have to pass over the waiting parent, and renew its descriptors once the child has gone on. That has not been tried.

**Test.** `TestSandbox/TheChildOfAVforkMakesAFirstWriteBesideAReader` ran into its limit of two minutes without the fix.
`test_posix_spawn_can_send_output_to_a_file_that_is_mapped` in [test_files.py](../../sdk/python/tests/bugs/test_files.py) is **expected to fail**, under `make known`.

**Cost.** One `kcmp` for a first write that would stop the sandbox.

**Also expected to fail,** under `make known`: `test_a_later_mapping_shows_what_posix_spawn_has_sent_to_its_file` in [test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py).

**Attempts to break it.** An independent check redirected `posix_spawn` into sparse, open and mapped files, and into sparse ones also under snapshots. Nothing hung, and only what is listed above went wrong.
**But a child of `clone(CLONE_VM)` whose parent does not wait is taken for one too (XC-1).** It now gets `ETXTBSY`, or leaves a later mapping its old bytes, and both worked before the fix.

## XC-1 and XC-6
An independent check found both, and both came with fixes.

**XC-1.** Any child that shared its parent's memory passed for that of a `vfork`, and so got `ETXTBSY` or left old bytes. Now a thread of its parent must be waiting for it (`isVforked`).
A parent that is running is given a second to do so, which is what such a first write then costs. `TestSandbox/AChildThatOnlySharesMemoryWritesToAMappedFile` failed before.

**XC-6.** The child of a `vfork` that had a signal handler waited at the gate with its first write, while a capture waited for its parent. After 10 s that was `Uncapturable`, and since UC-8's fix `Unavailable`, which is an excuse.
Such a child now never waits at the gate, and is not stopped out of its turn, in a `splice` either. The cost is that a signal to it can fail its first write with `EINTR`, as for a traced thread (KN-6).
`TestSandbox/ACaptureWaitsForTheFirstWriteOfAVforksChild` and `AVforksChildThatSplicesEarnsNoExcuse` failed before.

**Attempts to break it (XC-1 and XC-6).** An independent check ran both cases again, and they pass. So did a loop of `gcc`, `subprocess` and `posix_spawn` under 16 snapshots, pauses and offloads. **Three things that were right at 9cf7d7a broke at 15c4416:**
- **YC-1.** Twelve children of `clone(CLONE_VM)` in `splice`, whose parent spins, cost a capture a second each. Beside a process that is slow to stop, it ends as `Unavailable` after 36 s, where it was `Uncapturable`.
- **YC-2.** If such a child has a signal handler, each of its first writes takes a second.
- **YC-3.** With no capture, a signal every 20 ms failed 8 of 8 first writes of a `vfork`'s child to files of 20 MiB. With `SA_RESTART` and one every 2 ms, the program had not ended after 10 s, where it took 0.4.

**YC-1 to YC-3 are fixed.** The child has its shield again, unless it has waited 0.2 s at the gate. Only a first write that would stop the sandbox waits for a running parent, and a capture never does.
`TestSandbox/SignalsFailNoFirstWriteOfAVforksChild` failed before. YC-1 and YC-2 have no test of their own.

**Attempts to break it (YC-1 to YC-3).** An independent check ran their cases and XC-6's again, and they pass. With a signal every 20 ms and a snapshot after every 0.2 s, 1 of 60 first writes of a `vfork`'s child got `EINTR`, where 52 did at db5afb69. With `SA_RESTART` none failed, and nothing hung.
