# Copies changed other files, and a cut connection looked whole

**Ids:** TK-6. An independent tester found it.

**How it showed.** A second `forkyard cp` of a directory wrote through a link that the first had left, and one that failed emptied the local file. Its uploads dropped modes. Python's `download` stopped if a file went meanwhile. A pause ended a forwarded connection as if the server had finished.

**Cause.** `cp` opened files with `O_TRUNC` before their first byte. And the kernel closes the sockets of processes that we kill in the ordinary way.

**Fix.** `cp` replaces names beneath the top, opens late and keeps modes. `download` reports what has gone as left out. From just before a park or a pause kills the processes, the end of a dialled connection counts as a reset, and `forward` passes that on.

**Test.** [cp.sh](../internal/cli/testdata/cp.sh), `test_download_leaves_out_what_goes_meanwhile` and `test_a_forwarded_answer_that_is_cut_does_not_look_whole`, which failed without the fixes.

**Cost.** An answer that was whole, but still unread at the pause, ends with a reset too.

**A bug of the fix.** An independent tester found that `cp` ran its `chmod` as a command and dropped the verdict, so that a harmed job went unreported (BK-3). It now fails with that; `test_command_lines_copy_swallows_no_jobs_fault` failed before.
