# The providers scored a kill at a limit that the task never set

**Id.** CN-10. **Found** by the independent check of afa1f0ce.

**How it showed.** A right solution that needs 2.3 GiB got the reward 0 and no error, in a task with no `memory_mb`. Docker has no limit then.

**Cause.** Every kill for memory became the status 137, and the other limits were not looked at.

**Fix.** In all three providers, meeting a limit that the task has not set is a fault of the trial: a kill of any process during a command, a full disk at its end, a refused fork, and too much output. The host now gives its hint about refused forks whatever the exit code.

**Cost.** An agent can escape its score by meeting such a limit, so tasks should set theirs. At first that left processes, output and Inspect's disk as ways out, since no task can set those (BA-8). They now count as set with the memory. With no limit on disk or memory, each command costs one more call. `Usage` counts kills and refused forks, through pauses from level 3 on, so those between commands are seen. It also has the disk's peak, so a disk that has room again by the command's end is seen if its host took a sample while it was full.

**Test.** `test_a_limit_that_the_task_has_not_set_is_not_scored`, in `test_verifiers.py`, and `test_default_limits.py`.

**Through Docker's API** the host says in each exit's hint that a container's disk has been full. Reading `Usage` after each exec was the other way: it costs a read of etcd for each, and misses the peak while etcd is away.
The test is `test_a_default_disk_that_has_room_again_is_not_scored`.
