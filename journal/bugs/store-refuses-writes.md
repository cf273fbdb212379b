# A host whose writes the store refuses looks healthy

**Ids:** UO-7. An independent check found it. It is narrowed, and still open.

**Status.** Fixed. The probe of each host that has a sandbox now writes and deletes an empty object, every 10 s: 40 writes a second for 400 hosts. Each has a name of its own, as some stores limit how often one object is written. The marked test passes.

**How it showed.** The store answers one host's writes with `AccessDenied`. That host gets its share of new sandboxes, whose pauses and snapshots then fail, and `status` names no problem.

**Cause.** The probe of the store only reads, and a write that fails sets no problem.

**Fix.** A write that is denied (403, or a directory's permissions) is now a problem of its host, which new work then avoids as it does one that is cut from the store.
That ends with the first write that is taken, so the probe of such a host writes an empty object, and deletes it.

**What is left.** Nothing is known before the first write, which may be the preemption's. Every host's probe would have to write, which has not been tried.

**Tests.** `TestADeniedWriteStrandsAHostUntilOneIsTaken`. In [test_bad_store.py](../../sdk/python/tests/bugs/test_bad_store.py), under `make known`, `test_a_store_that_refuses_writes_is_a_problem`
failed without the fix, and `test_a_store_that_refuses_writes_is_a_problem_before_any_save` is expected to fail.

**Cost.** After one denied write, new sandboxes may prefer other hosts for up to 10 s.

**Attempts to break it.** An independent check made one host's key read-only on Ceph. After its first failed pause `status` named it, 8 of 8 new sandboxes went to the other, and it was healthy 9 s after the cure.
With the bucket over its quota both hosts said so, creates and forks still worked, and both recovered in 4 s.
