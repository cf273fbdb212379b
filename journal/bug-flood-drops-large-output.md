# Beside a flood, a retry does not get its large output

**Ids.** CHK-19. It is what the fix of HO-19 left.

**How it showed.** Once, in `make promises` on b8b376e with seed 981077. While 32 sandboxes of one host printed 7 MiB each, one command's first try was cut short. Its second, under a second later,
ended as `Interrupted`: the output was no longer kept. That breaks P82 and P56. Nothing was scored, and nothing ran twice.

**Cause.** A host's room for output is bounded, and it drops first what has been sent. It cannot tell whether that arrived.

**Fix.** Open.

**Test.** Expected to fail, in [flood_retry_test.go](../test/bugs/flood_retry_test.go): `TestARetryGetsLargeOutputBesideAFlood`.
