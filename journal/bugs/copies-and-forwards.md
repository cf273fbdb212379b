# Copies changed other files, and a cut connection looked whole

**Status.** Fixed: `DialResponse.end` passes the half-close on, to callers that ask for it, so old roles and clients end as they did. A host cannot tell that from a close, and a sandbox with a connection is never idle, so it ends the connection after a minute's silence. What follows is how it stood before.

**Ids:** TK-6. An independent check found it.

**How it showed.** A second `forkyard cp` of a directory wrote through a link that the first had left, and one that failed emptied the local file. Its uploads dropped modes. Python's `download` stopped if a file went meanwhile. A pause ended a forwarded connection as if the server had finished.

**Cause.** `cp` opened files with `O_TRUNC` before their first byte. And the kernel closes the sockets of processes that we kill in the ordinary way.

**Fix.** `cp` replaces names beneath the top, opens late and keeps modes. `download` reports what has gone as left out. From just before a park or a pause kills the processes, the end of a dialled connection counts as a reset, and `forward` passes that on.

**Test.** [cp.sh](../../internal/cli/testdata/cp.sh), `test_download_leaves_out_what_goes_meanwhile` and `test_a_forwarded_answer_that_is_cut_does_not_look_whole`, which failed without the fixes.

**Cost.** An answer that was whole, but still unread at the pause, ends with a reset too.

**Still open.** Python's `forward` ends a connection once the server has shut down its sending, so what the client sends later is dropped. No fix has been tried.
The cause is in `Guest.Dial`, whose host ends the whole stream at the server's end of data, so `forkyard forward` and the Go client do the same. A cure needs a new message, and changes how every ordinary connection ends.
`test_a_forwarded_client_can_send_after_its_server_has_shut_down` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.

**A bug of the fix.** An independent check found that `cp` ran its `chmod` as a command and dropped the verdict, so that a harmed job went unreported (BK-3). It now fails with that; `test_command_lines_copy_swallows_no_jobs_fault` failed before.

**Attempts to break it.** An independent check reran the first script, and copied empty, setuid and mode-0 files both ways, and 300 directories. Those held. **One thing broke that had worked:** the `chmod` for a directory of mode 0775 swallowed the report of a background job's fault, so the next command was scored (BK-3). After 8ab4f06 that copy fails with the report.
Another check reran BK-3's script, in which `cp` now fails with the job's fault.
