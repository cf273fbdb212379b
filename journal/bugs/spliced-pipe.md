# A pipe that was filled by `splice` lost most of its bytes

**Ids.** ST-1. **Found by** the review of 20b9ba7.

**How it showed.** Go's `io.Copy` from a connection to a slow reader gave 4,574,016 of 5,000,000 bytes after one park, with exit code 0.

**Cause.** A slot that comes from a socket holds up to 32 KiB, and one that is written holds a page. The restore wrote the contents without
blocking, and did not look at the count.

**Fix.** A call of a batch can now demand its count, and those that fill pipes and Unix sockets do. Contents that would not fit by `write`
are spliced in from a socket, 32 KiB to a slot, and the pipe gets its old capacity back. Merely making the pipe larger was rejected: a
writer that splices would fill eight times as much before each later capture, and a host without `CAP_SYS_RESOURCE` cannot pass
`pipe-max-size`. There, a restore of several MiB in one pipe can still fail while memory is fragmented. It then says so, and can be tried
again.

**Test.** `TestSandboxes/pipes.keeps_all_that_was_spliced` in `fds`, for two pipes and a FIFO. Without the fix it got 65,536 of 159,748
bytes.

**Cost.** Two more calls for each 32 KiB of such a pipe.

**Attempts to break it.** An independent review filled pipes by `splice` from TCP, by `sendfile` (1 MiB) and by `tee`.
Counts, bytes and capacities were the same after forks, a park and two pauses.
