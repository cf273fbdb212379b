# A janitor that starts without `--capacity` lifts the limit for all, even after it has gone

**Ids:** RK-6. An independent check of afa1f0ce found it. It is open.

**How it shows.** A spare janitor ran for 4 s beside one with `--capacity 600MiB`. 763 MiB were then stored, with no problem in `status`.

**Cause.** Each janitor sets the capacity only as it registers, and zero deletes it.

**What a fix needs.** None has been tried. A janitor that has a limit should keep it set, and report one that differs.

**Test.** `TestASpareJanitorDoesNotLiftTheCapacity`. It is marked as expected to fail.
