# Damaged scratch fails every later save

**Ids:** DSK-11. It is open.

**How it shows.** Every save fails once the host's copy of the last capture is damaged, though the data is elsewhere too.

**Cause.** `disk/file.go` builds on the last capture, which `Update` reads only to compare, and a failure keeps it.

**Test.** Expected to fail:
- `test_damaged_scratch_does_not_fail_every_later_save` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make known`

**Fix.** None has been tried yet.
