# On forkyard up, a full host fences itself

**Ids:** CHK-10. It is open.

**How it shows.** On `forkyard up`, a full host can fence itself with no fault.

**Cause.** Inferred: offloads and parks fill the queue of the disk to which the embedded etcd syncs.

**Test.** `test_a_host_that_parks_to_a_slow_disk_keeps_its_lease` in [sdk/python/tests/bugs/test_shared_machine.py](../sdk/python/tests/bugs/test_shared_machine.py), run by `make known`.
The cluster's disk takes writes for a moment, ten times a second. The idle host keeps its lease, and fences itself once it parks eight sandboxes of 160 MiB.
That fits the inferred cause; etcd's syncs were not timed.

**Fix.** None has been tried yet.
