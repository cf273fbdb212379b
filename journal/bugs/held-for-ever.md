# A small writer was held for ever

**Ids:** HO-13. **Found by** the review of 20b9ba7.

**How it showed.** Something else filled the disk. A command that had written 2 MiB was still held after 60 s, beside an empty host.

**Cause.** The policy moved nothing under 64 MiB unless that would cure the disk.

**Fix.** A sandbox that has been held for the disk for 20 s, with a call under way or waiting, is moved to storage whatever its size. Its call resumes it wherever there is room.

**Test.** The policy's script `held`, whose last step moved nothing without the fix, and `test_a_small_writer_is_not_held_for_ever` (`make known`).

**Cost.** Where no host has room, the call now waits to resume, and so for more free disk than would have ended the hold.

**Attempts to break it.** An independent review tried a file call of 40 MiB in place of the command. That broke the first form: it waits for the hold
before it counts as a call. It now counts as queued, and the second test has that case.
