# A pause is refused when others have filled the disk

**Ids:** CHK-6. It is open.

**How it shows.** A pause is refused while something else has filled the host's disk.

**Cause.** The room for a pause is only counted (`host/governor/disk.go`), never held, and a capture must pass through scratch on that disk.

**Test.** Expected to fail:
- `test_a_pause_needs_no_room_that_others_can_take` in [sdk/python/tests/bugs/test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`

That test has 32 MiB of shared memory. With the 1 MiB of the first report it showed the bug until the fixes of HO-12 and others, and then passed once; why was not found out. That size now has no test.

**Fix.** None has been tried yet.
