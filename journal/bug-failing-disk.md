# A host's failing disk is scored

**Ids:** RS-3. It is open.

**How it shows.** A host's disk that fails a read or stalls gives the program an I/O error or a timeout.

**Cause.** `Disk.Err` sees only failed writes. The pager takes `EIO` for an outage of the store and retries, but a wait is excused only while the store or lazyfs is
silent.

**Test.** Expected to fail:
- `test_a_failed_read_of_the_hosts_disk_is_not_scored` in [sdk/python/tests/bugs/test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`; it depends on timing
- `test_waiting_for_memory_on_a_failing_disk_is_not_scored` in [sdk/python/tests/bugs/test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`; it depends on timing
- `test_a_stalled_disk_is_not_scored` in [sdk/python/tests/bugs/test_bad_disk.py](../sdk/python/tests/bugs/test_bad_disk.py), run by `make known`

**Fix.** None has been tried yet.
