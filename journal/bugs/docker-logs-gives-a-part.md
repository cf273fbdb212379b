# docker-py got a part of a container's output, with no error

**Id.** CN-13. **Found** by the independent check of afa1f0ce.

**How it showed.** Of 20,000,000 bytes, `logs(stream=True)` gave the last 8 MiB, or none.

**Cause.** The headers and the tail were sent before the cut was looked at, and docker-py's streams take an aborted answer for the end.

**Fix.** The answer begins only after `Started`, which now also says if output has gone since somebody followed it. Either kind of cut is an HTTP error.

**Test.** `test_a_caller_that_has_left_holds_nothing_up_and_a_part_is_no_log`, in `test_docker.py`.
