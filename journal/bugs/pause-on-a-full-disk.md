# A pause was refused when others had filled the disk

**Ids.** CHK-6. **Found by** the check of the promises.

**How it showed.** Something else filled a host's disk, and every pause there was `Refused` for as long as it stayed full.

**Cause.** The room for a pause is only counted (`host/governor/disk.go`), never held, and a capture must pass through scratch on that disk.

**Fix.** A pause that is alone, and finds the disk full, writes its scratch packs in memory, and moves each to the store when it has 4 MiB (`pack/spill.go`).
It becomes a pack of an upload that is never committed, and the cache reads it from there. The upload is closed, and so collected, when nothing holds any of its
packs. So a pause of any size needs 32 MiB of memory, and each sandbox that leaves makes room for the next.

The first fix kept all the packs in memory, up to seven eighths of the host's, and refused a larger pause. Spilling only beyond that mark was tried, and had the
daemon of a 1 GiB host killed for memory. Holding the room with an allocated file was considered. It would take that room from the write-back of sandboxes'
files, where a shortage loses data, and a sandbox can outgrow it once the disk is full.

**Test.** `test_a_pause_needs_no_room_that_others_can_take` in [test_full_disk.py](../../sdk/python/tests/bugs/test_full_disk.py), with 1 MiB and with 32
MiB of shared memory; both were `Refused` without the first fix. It empties the host's cache first, which would otherwise give up enough room for 1 MiB.
`TestAWriterWithTheReserveGoesOnInMemory` checks the bound, and `TestScratchThatFitsNeitherDiskNorMemoryIsReadFromTheStore` the spill. In
[test_bad_disk.py](../../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`, `test_a_pause_that_is_larger_than_free_memory_needs_no_room_that_others_can_take`
pauses 1,100 MiB on a host of 1 GiB, and was `Refused` without the second.

**Cost.** None while the disk has room. On a full one a sandbox's changes are written to the store twice, once uncompressed, and read back a chunk at a time. The
first copy takes room there until the next collection. No format has changed.

**Attempts to break it.** An independent review read it, and found nothing. They ran nothing against it.
An independent check paused four sandboxes at once on a full disk, each with 140 MiB of memory and 2,300 files, so that 756 MiB were spilled; then three, with
78 collections running meanwhile. Every pause succeeded, the spilled packs were collected, `fsck` found nothing, and memory and files came back the same from an
empty cache. A store that fails during a spill was not tried, and the scene of `make promises` was not run again.
