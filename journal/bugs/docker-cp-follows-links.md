# `docker cp` followed a rollout's link

**Ids.** GD-4, CN-14. **Found** by the independent check of afa1f0ce.

**How it showed.** After `ln -s /out /task/expected`, a grader's archive at `/task` overwrote the rollout's answer, and the reward was 1.

**Cause.** Docker's layer had the host follow every link, and did not read `noOverwriteDirNonDir`. Harbor's provider followed them too, outside `/tests`.

**Fix.** Both resolve the destination, where Docker follows every link, and then unpack as `upload` does: only the image's links are followed. With `noOverwriteDirNonDir`, which the CLI sends, a directory over anything else is an error, as in `Unpack` of Docker's `pkg/archive`.

**Other ways.** `REPLACE` would have an archive with `bin/tool` remove the image's `/bin`. The first fix refused `/dev/shm`, as it looked at `/dev` on the way (BA-1).

**Cost.** A `Stat` for each part of the destination, and under the CLI for each directory. Docker follows a link where the archive only implies a directory; we replace it, unless it is the image's.

**Test.** `test_an_archive_follows_no_link_of_a_rollout`, in `test_docker.py`.
