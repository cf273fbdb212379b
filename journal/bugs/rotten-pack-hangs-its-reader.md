# A pack that has rotted under MinIO hangs its reader

**Ids.** XPL-3, in its form with bit rot. **Found by** the check of be7f63f2. 8c5bf625 has it too. It is open.

**How it shows.** 300 bytes of one pack were overwritten on MinIO's disk, and no peer had the pack. A command that read it had no answer after 420 s, and its sandbox stayed live. The store served all else.

**Cause.** It is not known. A reader is given up only after its fetch has failed, so the likeliest cause is that this fetch never fails. What MinIO answers was not recorded.

**What was tried.** One guess was that MinIO sends the bytes before the rot, and that each such try counts as progress. A simulated store that does that already ends the call after two minutes, and ending it by force did not change the real result. That was taken out.

**What a fix needs.** Record MinIO's replies first. `cache.Waiter` could count a fetch that has long had no new byte while the store answers for other names.

**Test.** `TestAFetchThatNeverEndsEndsItsReader`, which is marked as expected to fail. It has a fetch that never ends, and no MinIO.
