# An allowed name's address is refused after a park, a pause or a fork

**Status.** Open.

**Ids.** CX-2. **Found by** the independent check of afa1f0ce.

**How it shows.** A program resolves `a.example.org` under `network=["*.example.org"]`, with a TTL of an hour, and keeps the address, as many HTTP clients do. After a park, a pause or a fork its next connection is refused, with no `Interrupted`. So it is for an exact name whose resolver gives another address the next time, as a CDN's does.

**Cause.** The addresses that names were seen to have are only in the relay's memory (`knownNames`, `internal/sandbox/egress/names.go`). `refreshNames` skips wildcards, and otherwise counts on the same answer again. By reading, `learn` also drops the whole table at 4,096 addresses.

**Likely cure,** not tried. Save the table with the sandbox's state, which takes a new level, and judge it by the policy of the sandbox that restores it. When it is full, drop only the oldest.

**Test.** `test_an_allowed_names_address_is_allowed_after_a_pause`, in `sdk/python/tests/bugs/test_egress.py`. It has the wildcard and the pause.
