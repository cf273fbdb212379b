# A command that waited in `splice` on its stdout stopped its timeout, and every capture

**Ids.** SEC-3

**How it showed.** A relay from a quiet socket to stdout never timed out, and a pause of its sandbox never returned.

**Cause.** `splice` holds the pipe's lock while it waits, and `read`, `write` and `close` wait for that lock even with `O_NONBLOCK`. The daemon made them under the lock of the command table.

**Fix.** No pipe is read, written or closed under that lock (`streams.go`). Transfers are counted, and a capture waits for them after the freeze, which ends the splice.
If a leftover process keeps an ended command's last bytes locked in, the sandbox is stopped for a moment to read them (`loosenPipes`).

**Test.** `TestCommandsEnd`: `ASpliceStopsNoTimeout`, `ASpliceStopsNoCaptureAndLosesNoByte` and `ALeftoverInSpliceKeepsNoOutputBack`. Each failed without the fix.

**Cost.** A goroutine for each close. A read that waits for the lock keeps a thread of the daemon, one for each thread of a sandbox that waits so.
Nothing bounds those for the host, and that is open: 200 such commands added 185 threads, where 200 others added none
(`test_reads_that_wait_behind_a_splice_do_not_keep_a_thread_each` in `test_daemon_threads.py`, under `make known`).

**Attempts to break it.** A reviewer who did not write the fix tried `splice` from stdin into a full socket, `sendfile` to stdout, and a writer that is blocked behind another session's `splice`. Each timed out as it should.
A pause after the last had no answer in 25 s: that is two programs at one pipe's lock, which is SEC-13.
