# A park marked robust mutexes in files as left by the dead

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** TC-3. That a park moves such a file's `mtime` is open. An independent check found it.

**How it showed.** A program held a robust mutex in a mapped file, or in `/dev/shm`, across a park. After the wake a second process could take the lock too, and the owner's unlock failed.
LMDB crashed in 20 of 23 rounds under parks. Later saves kept the damaged file.

**Cause.** A park kills the processes and keeps their disk. The kernel marks each robust mutex of a thread that it kills, and clears the word for `pthread_join`. A wake that fails does the same.

**Fix.** A capture saves those words, where they lie in shared memory that can be written, and a restore puts back those that differ (`process/robust.go`).
Taking the lists away before the kill would not cover a wake that is killed for memory. And if the processes are given up, as by `or_files_only`, the marks are true and should stay.

**Test.** `TestMemorySurvivesSteps/robust_mutex_in_a_file`, which failed without the fix. The check's case holds through a snapshot, a fork, a pause, a park, and a fork of a parked sandbox.

**Cost.** A capture reads each thread's list in a process that has such memory. `Process` has a new field. A park can move the `mtime` of a file in which such a lock is held.

**Attempts to break it.** An independent check reran the first case, which held. So did 30 mutexes in a file, half of them with priority inheritance, held by
two threads with four processes waiting, beside one whose owner had truly died, through a snapshot, forks, parks, an offload and a pause. LMDB was not run
again.

**Expected to fail,** under `make known`: `test_a_park_keeps_the_mtime_of_a_file_with_a_held_robust_mutex` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
