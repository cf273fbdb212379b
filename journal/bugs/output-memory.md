# Ordinary output killed the daemon

**Ids.** HO-2. **Found by** the review of 20b9ba7.

**How it showed.** 48 sandboxes printed 7 MiB a command on a host of 1 GiB. The kernel killed the daemon, and every sandbox was lost.

**Cause.** Output and pending input lay in the daemon's heap, with bounds only for each sandbox.

**Fix.** Both lie in one pool for the host (`sandbox/spool`). When it is full it drops what has been sent, and moves the rest to a file, with checksums. So what a command gives does not depend on its neighbours.
Only when the disk has no room either is the oldest unsent data dropped, and its caller gets `Interrupted`. A capture charges what it saves to its own pool. Remembered results are counted for the host too.
The bodies of calls that wait have a bound of their own, beyond which they are dropped, and the gateway sends them again after the wait (`bodies.go`).

**Test.** `TestOutputIsKeptForItsCallers`: `AHostHoldsNoMoreThanItsPool` and `WhatAFullHostDropsIsAFault`, and the tests of `spool`. The old code has no pool to set or measure, so only the second could be run on it, and failed.
The case that first showed the bug passes. For bodies there are `CallsThatWaitKeepNoMoreThanTheirPool` and `test_writes_that_wait_do_not_fill_the_daemon`, in which the daemon had grown by 815 MiB.

**Cost.** An eighth of the daemon's heap, and up to 64 times that on its disk. On a host with much output a retry finds less of what was sent. A large call that has had to wait may be sent to its host twice, and loses its place in the queue.

**Attempts to break it.** An independent review ran 288 commands with 3 MiB of input each on a host of 1 GiB. All were right, but the daemon reached 707 MB, as each call kept its request's input. It now lets go of that once the command has started.
Then 1,384 writes and commands with up to 3 MiB, under random parks and pauses, were all right and ran once. Whether any body was dropped in that run was not checked.

**What was still unbounded.** That test failed once, at 523 MiB for its 500. Nine runs then gave 0 to 328 MiB, the least when the machine was busiest. Two things grew with the speed at which calls came:
bodies that were being received, at over twice their size each, and those in their 100 ms of grace. Now a gateway sends a host four large requests at a time (`wire/turns.go`), and bodies in their grace
have a bound too. `TestLargeRequestsArriveAFewAtATime` failed first.
