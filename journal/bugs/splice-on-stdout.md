# A command that waited in `splice` on its stdout stopped its timeout, and every capture

**Ids.** SEC-3. **Found by** the review of 20b9ba7.

**How it showed.** A relay from a quiet socket to stdout never timed out, and a pause of its sandbox never returned.

**Cause.** `splice` holds the pipe's lock while it waits, and `read`, `write` and `close` wait for that lock even with `O_NONBLOCK`. The daemon made them under the lock of the command table.

**Fix.** No pipe is read, written or closed under that lock (`streams.go`). Transfers are counted, and a capture waits for them after the freeze, which ends the splice.
If a leftover process keeps an ended command's last bytes locked in, the sandbox is stopped for a moment to read them (`loosenPipes`).

A read that waits for the lock keeps a thread of the daemon, and nothing bounded those: 200 such commands added 185 threads. Now a sandbox has at most four calls on its pipes under way.
If another has waited half a second for its turn, the pipes are loosened, so that they keep no other command's output back.

**Test.** `TestCommandsEnd`: `ASpliceStopsNoTimeout`, `ASpliceStopsNoCaptureAndLosesNoByte` and `ALeftoverInSpliceKeepsNoOutputBack`. Each failed without the fix.
`SplicesTakeFewTurnsAndKeepNoOtherOutputBack` is for the threads, whose expected failure was `test_reads_that_wait_behind_a_splice_do_not_keep_a_thread_each`.

**Cost.** A goroutine for each close. A sandbox can still keep four threads of the daemon. One that does so while it cannot be stopped, as under a debugger, holds up the output of its own other commands.

**Attempts to break it.** An independent review tried `splice` from stdin into a full socket, `sendfile` to stdout, and a writer that is blocked behind another session's `splice`. Each timed out as it should.
A pause after the last had no answer in 25 s: that is two programs at one pipe's lock, which is SEC-13.
