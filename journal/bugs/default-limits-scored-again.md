# Default limits were scored through Docker's API, and behind a timeout

**Ids.** CY-9, CY-11. **Found** by the check of 81adfa8a.

**How it showed.** A full disk and a refused fork were plain exit codes. A provider scored a kill for memory if the command then timed out.

**Cause.** Docker's layer looked only at memory, and the providers only at commands that ended by themselves.

**Fix.** The host's hint names a full disk, and Docker's layer makes both limits errors unless they were asked for. The providers check after a timeout too.

**Cost.** No container can set its disk, so that limit counts as set with `--memory`, as in the providers. A disk that has room again when the command ends is not seen (CN-10).

**Test.** `test_a_limit_that_docker_lacks_is_no_exit_code`, in `test_docker_edges.py`, and `test_default_limits.py`. The check's own script was not kept, and so not run again.
