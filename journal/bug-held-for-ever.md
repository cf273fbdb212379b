# A small writer is held for ever

**Ids:** HO-13. It is open.

**How it shows.** A small writer is held for ever when something else fills the disk, even beside an empty host.

**Cause.** `policy/disk.go` moves nothing under 64 MiB unless that would cure the disk.

**Test.** Expected to fail:
- `test_a_small_writer_is_not_held_for_ever` in [sdk/python/tests/bugs/test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`

**Fix.** None has been tried yet.
