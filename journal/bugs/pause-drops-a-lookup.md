# A pause drops a lookup that is under way

**Status.** Fixed.

**Ids.** CX-8. **Found by** the independent check of afa1f0ce.

**How it shows.** A lookup of 0.8 s runs under `timeout 4`. A pause and a resume meanwhile give the exit code 124, with no `Interrupted`: the answer never comes, and glibc asks again only after 5 s.

**Cause.** A capture counts only `Outbound()`, which is joined TCP connections. Queries that `resolveUDP` (`internal/sandbox/egress/dns.go`) has taken are neither waited for, saved nor counted.

**Fix.** An unanswered lookup counts as an outbound connection, so a pause or a fork in its midst is `Interrupted`.

**Test.** `test_a_pause_drops_no_lookup_in_silence`, in `sdk/python/tests/bugs/test_egress.py`.

**Cost.** Such a rollout is not scored.
