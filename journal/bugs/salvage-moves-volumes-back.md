# A salvage put volumes back at their first paths, and forgot ended containers

**Ids.** CMP-8. **Found by** the independent check of 8c5bf625.

**How it showed.** After `mv /srv/app /srv/v1` and a crash, the salvaged sandbox had `/srv/v1/data` empty, and the volume hid a new `/srv/app/data`. A seed job that had completed ran again.

**Cause.** The salvaged state had neither `Containers` nor `EndedContainers`, so the start made both from the spec.

**Fix.** Both outlive a crash, in the memory file that has the sandbox's keys (`left_containers.go`). A job is noted when it has completed. A rename can come at any time, so each launch notes the inode number of each mount point, and the salvage looks for that in the tree.

The first form kept every container that had exited, so `Up` failed for good if a service had been killed before the crash (XDI-4, found by the check of 88b3af3d). One that has failed, or has a health check and is nobody's job, now starts again.

**Cost.** Each start or wake of a sandbox with containers writes that file, and looks up each mount point.

**What is left.** A volume whose path has a symbolic link in it is followed only from the sandbox's first wake or resume on.

**Test.** `TestASalvage/KeepsVolumesWhereTheyWereAndCompletedJobsEnded` renames above nested volumes, twice. It fails if the state lacks `Containers`.
