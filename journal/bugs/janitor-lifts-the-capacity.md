# A janitor that starts without `--capacity` lifts the limit for all, even after it has gone

**Ids:** RK-6. An independent check of afa1f0ce found it.

**How it showed.** A spare janitor ran for 4 s beside one with `--capacity 600MiB`. 763 MiB were then stored, with no problem in `status`.

**Cause.** Each janitor sets the capacity only as it registers, and zero deletes it.

**Fix.** The lowest capacity of the running janitors counts. From level 3 on, the record names who set it, and a janitor that starts leaves a lower one of a listed janitor alone. Each also sets its own again within a second, and whichever is first measures the store.

**Test.** `TestASpareJanitorDoesNotLiftTheCapacity`. It failed without the fix.
