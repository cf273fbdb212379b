# On forkyard up, a full host fences itself

**Ids:** CHK-10. It is open.

**How it shows.** On `forkyard up`, a full host can fence itself with no fault.

**Cause.** Inferred: offloads and parks fill the queue of the disk to which the embedded etcd syncs.

**Test.** None. It was seen under a mixed load, and two tries at a reproducer failed.

**Fix.** None has been tried yet.
