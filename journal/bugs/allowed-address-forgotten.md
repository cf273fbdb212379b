# An allowed name's address is refused after a park, a pause or a fork

**Status.** Fixed.

**Ids.** CX-2. **Found by** the independent check of afa1f0ce.

**How it shows.** A program resolves `a.example.org` under `network=["*.example.org"]`, with a TTL of an hour, and keeps the address, as many HTTP clients do. After a park, a pause or a fork its next connection is refused, with no `Interrupted`. So it is for an exact name whose resolver gives another address the next time, as a CDN's does.

**Cause.** The addresses that names were seen to have are only in the relay's memory (`knownNames`, `internal/sandbox/egress/names.go`). `refreshNames` skips wildcards, and otherwise counts on the same answer again. By reading, `learn` also drops the whole table at 4,096 addresses.

**Fix.** The table belongs to the sandbox, and so outlives a park. From level 3 a save has it, even with no process (EA-8, from the check of cc5e363a), and the policy of whoever restores it judges it. When it is full, only the oldest go.

**Test.** `test_an_allowed_names_address_is_allowed_after_a_pause`, in `sdk/python/tests/bugs/test_egress.py`. It has the wildcard and the pause.

**Cost.** Up to 1 MiB in a save. Below level 3 a pause or a fork still forgets it.
