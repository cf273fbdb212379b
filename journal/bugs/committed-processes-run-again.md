# A commit's old processes ran in new containers

**Ids.** CY-6, CY-29. **Found** by the check of 81adfa8a.

**How it showed.** The old main process ran for a moment in each new container, and changed its files. The commit of an exited container that had been preempted brought its daemons back.

**Cause.** The gateway killed them by a call, after the restore had let them go. For a paused container it made no such call.

**Fix.** The host kills the main command's session while the restore still holds every process. The commit of an exited container says so in its image, and its containers start with no processes. So a hold need not be ended.

**Cost.** A sandbox that is made from such an image through another API still has them, if the commit came during a hold.

**Test.** `test_a_commits_main_process_never_runs_again` and `test_the_commit_of_an_exited_container_has_no_processes`, in `test_docker_edges.py`. The check's own script was not kept, and so not run again.
