# Beside a flood, a retry does not get its large output

**Ids.** CHK-19. It is what the fix of HO-19 left. The check of the promises found it.

**How it showed.** Once, in `make promises` on b8b376e with seed 981077. While 32 sandboxes of one host printed 7 MiB each, one command's first try was cut short. Its second, under a second later,
ended as `Interrupted`: the output was no longer kept. That breaks P82 and P56. Nothing was scored, and nothing ran twice.

**Cause.** A host's room for output is bounded, and it drops first what has been sent. It cannot tell whether that arrived.

**Fix.** Output that was sent within the last minute now goes to the host's disk when memory is short, as unsent output does. It has a quarter of the pool's disk, which is 16 times its memory and up to 4 GiB, and gives way to
unsent output. The room is still bounded: a retry after more than that, or on a full disk, is `Interrupted`, and never gets part of the output.

**Test.** `TestWhatWasJustSentOutlastsAFlood` (sandbox/spool), and `TestARetryGetsLargeOutputBesideAFlood` in [flood_retry_test.go](../../test/bugs/flood_retry_test.go), in `make known`, which was an expected failure.

**Cost.** On a host whose commands print more than the pool's memory in a minute, their output is also written to disk. A wait for that stops a command's deadline.

**Attempts to break it.** For CHK-19 an independent check read the change, and had four sandboxes of one host each print 6 MB 25 times. Every output was whole. No reply was cut, so the retry itself was not tried.
