# A host whose disk has died stays live

**Ids:** RS-2. It is open.

**How it shows.** A host whose disk has died stays `live`, and goes on taking forks and resumes that it cannot save.

**Cause.** All that a host asks of its disk is `statfs` (`host/governor/disk.go`), which still answers. `problems` knows nothing of the disk, and placement prefers an
idle host.

**Test.** Expected to fail:
- `test_work_goes_on_beside_a_host_whose_disk_has_died` in [sdk/python/tests/bugs/test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
