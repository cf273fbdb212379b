# A full disk loses writes that had succeeded

**Ids:** DSK-9. It is open.

**How it shows.** A sandbox that fills a small disk (seen at 64 and 512 MiB, not at 1 GiB) can lose files that it had written and synced, and then cannot be saved.

**Cause.** ext4 takes blocks for extent trees from a pool of a fiftieth of the disk. When that is empty it drops the pages, and records no error that `Disk.Err` reads.
With `volatile`, `fsync` allocates nothing.

**Test.** Expected to fail:
- `test_filling_the_disk_loses_no_earlier_write` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
