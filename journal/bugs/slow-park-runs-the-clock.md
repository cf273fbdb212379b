# A slow park used up a program's own timeout

**Ids.** CY-27. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**Cause.** A restore put the clocks back for its own time, but a park's capture and trial ran on them. That time is `pause`, which never interrupts.

**Fix.** A park puts them back to when the threads stopped. One that nobody asked for goes through once it has taken a second, even if a timer has fallen due. If a call ends it over a second after a timer, that is harm.

**Cost.** The monotonic clock falls further behind the wall clock.

**Test.** `TestNoCallOverlooksAJob/CY-27`, which failed without the fix. A slow park that is called off has no test.
