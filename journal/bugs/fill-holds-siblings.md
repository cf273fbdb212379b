# A first write to a sparse file holds up the siblings that have it

**Ids.** UC-7, UC-9. UC-7 is open, and UC-9 in part. **Found by** an independent check.

**Status.** The waits remain, but [the meter](../one-meter.md) now reports them: our deadline stops, and after a second a timer of its own interrupts.

**How it showed.** Seven forks opened a sparse file with 400 MB of data for writing. An eighth only read it, and its `lseek(SEEK_END)` took up to 7 s. Its `timeout 1` fired, and was scored. The writers went one after another.

**Cause.** The host fills such a file, and one whose attributes are up already, while overlayfs waits for its first seek (`lazyfs/copyup.go`). FUSE holds the inode's lock across that request, and all sandboxes of a host share the inode.
The first write to any file also waits there for its sandbox's gate, or for the end of a stall. So a sandbox that keeps its own gate busy held a stranger's write to `/etc/passwd` of their common image for 7.5 s, and could repeat that (UC-9).

**Fix.** A writer that waits at the gate now [gives way to a stop that is slow](two-first-writes-deadlock.md), which ends the case of UC-9 that was shown. It still waits out a stall, or a conversion of memory.
For the rest none has been tried. That seek is the only request that overlayfs makes while its own lock keeps other writers from the half-made file. To fill at an earlier one, the daemon would have to keep them out itself.
Charging the wait needs to know whom it holds up, and those threads sleep on a lock and send no request.
A writer that does not wait for the gate loses its shield from signals, and for a file whose attributes are up, its readers' new mappings too.

**Test.** `test_a_fork_that_reads_does_not_wait_for_the_first_writes_of_its_siblings` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py) is **expected to fail**, under `make known`. It depends on timing.
`test_a_sandbox_cannot_hold_up_a_strangers_first_write`, which runs there too, got exit code 124 without the fix.
Two more are expected to fail there, for what is left of UC-9. In each a stranger's `timeout 3` fires and is not excused, and a write to another file is not held up:
`TestAHeldSandboxHoldsUpNoStrangersFirstWrite` in [held_first_write_test.go](../../internal/sandbox/held_first_write_test.go), and
`test_a_conversion_of_memory_holds_up_no_strangers_first_write` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py). When the conversion waited for a store that was slow, the stranger was `Interrupted`.

**Attempts to break it.** An independent check only read the fix for UC-9, and ran the same change against [the deadlock](two-first-writes-deadlock.md) within one sandbox.
