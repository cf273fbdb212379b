# A pause was refused when others had filled the disk

**Ids.** CHK-6. It is fixed for a sandbox whose changes fit in the host's free memory, and open for a larger one.

**How it showed.** Something else filled a host's disk, and every pause there was `Refused` for as long as it stayed full.

**Cause.** The room for a pause is only counted (`host/governor/disk.go`), never held, and a capture must pass through scratch on that disk.

**Fix.** A pause that is alone, and finds the disk full, keeps its scratch packs in memory. They may take what neither sandboxes nor the host hold,
but for an eighth of the host's memory, and the policy counts them. Each sandbox that leaves makes room for the next.

Holding the room with an allocated file was considered. It would take that room from the write-back of sandboxes' files, where a shortage loses data,
and a sandbox can outgrow it once the disk is full. The rest needs a capture that writes straight to the store.

**Test.** `test_a_pause_needs_no_room_that_others_can_take` in [test_full_disk.py](../sdk/python/tests/bugs/test_full_disk.py), with 1 MiB and with 32
MiB of shared memory; both were `Refused` without the fix. It empties the host's cache first, which would otherwise give up enough room for 1 MiB.
`TestAWriterWithTheReserveGoesOnInMemory` checks the bound. Expected to fail, in [test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by
`make known`: `test_a_pause_that_is_larger_than_free_memory_needs_no_room_that_others_can_take`.

**Cost.** None while the disk has room.

**Attempts to break it.** A reviewer who did not write the fix read it, and found nothing. They ran nothing against it.
