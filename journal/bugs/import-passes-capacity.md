# An import takes the room that is reserved for pauses

**Ids:** WO-2. An independent check found it. It is fixed.

**How it showed.** The store's disk had 1,059 MiB, and `--capacity` was 900. Of that, 161 were stored and 256 reserved for a sandbox. An import of 838 MiB succeeded, and the sandbox's pause then failed for lack of space.
Without the import it was paused. That breaks P45.

**Cause.** `ImportImage` (`host/files.go`) asked whether the store has room only before its first byte. It did not ask again once it knew the image's size.

**Fix.** The image is in scratch before it is uploaded, and a host reserves room for all its scratch. An import now waits for a reservation that includes the whole image (`awaitReserved`), and is `Refused` if there is no room.

**Tests.** `TestAnImportThatDoesNotFitIsRefused` (`test/bugs`) fails without the fix. The check's case in [test_janitor.py](../../sdk/python/tests/bugs/test_janitor.py) now passes, under `make known`.

**Cost.** Only with `--capacity`: an import takes about half a second longer, and needs room for its size before compression.

**The first image** in an empty store was let through, as there is nothing to pause yet. Holding it to the same rule was tried. `forkyard up --capacity 200MiB` then did not start, although its base image takes 161 MiB in the store.
Now its upload counts the compressed bytes, and is `Refused` before it passes the capacity (`host/first_image.go`). `up` then exits with that reason, which `test_the_first_image_keeps_to_the_capacity` requires; before, it stored 161 MiB of 50.

**Attempts to break it.** An independent check imported 120 MiB three times under a capacity of 600 MiB, twice with no wait between, and then 450 MiB. The last was `Refused`, and a create, a snapshot, a pause and a small import then worked; before the fix it took the store to 813 MiB.
Imports at the same time, on several hosts or by a build were not tried.

**The fix was incomplete at first,** and its test failed in CI and in 2 runs of 9. Scratch does not count a pack that is still open, and an import could have eight. It now closes them before it waits. The test is unchanged.

An independent check only read that change, and found nothing that it breaks: the writer keeps its hold on the packs, and nothing is added to them later. An import that is too large now counts in full until it is refused, so its host may for that moment refuse snapshots and hold sandboxes that grow.
The three other writers of scratch do not wait for a reservation. A trial's packs are never stored, and a compaction's are closed before the old ones go. A capture's stay open until it returns, while the memory and files that they copy are counted.
But a park or a pause ends the processes just before that, so up to 512 MiB of one sandbox can go uncounted for a moment, and a reservation made just then is too small until the next. That was not reproduced, and is not changed.
