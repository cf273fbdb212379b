# A pause drops a lookup that is under way

**Status.** Open.

**Ids.** CX-8. **Found by** the independent check of afa1f0ce.

**How it shows.** A lookup of 0.8 s runs under `timeout 4`. A pause and a resume meanwhile give the exit code 124, with no `Interrupted`: the answer never comes, and glibc asks again only after 5 s.

**Cause.** A capture counts only `Outbound()`, which is joined TCP connections. Queries that `resolveUDP` (`internal/sandbox/egress/dns.go`) has taken are neither waited for, saved nor counted.

**Likely cure,** not tried. Count them in `Outbound()`, so that a park waits and a pause or a fork is `Interrupted`. Waiting briefly for their answers first would make that rare.

**Test.** `test_a_pause_drops_no_lookup_in_silence`, in `sdk/python/tests/bugs/test_egress.py`.
