# Names that resolve on the host fail in a sandbox

**Status.** Fixed.

**Ids.** CX-5. **Found by** the independent check of afa1f0ce.

**How it shows.** With open egress, a resolver that takes 2.5 s for each query gives "Temporary failure in name resolution". With a list of names alone, a listed name whose answer is over 512 bytes (38 addresses) gives "Name or service not known". Neither is `Interrupted`.

**Cause.** glibc waits 5 s, but `dnsTimeout` (`internal/sandbox/egress/dns.go`) drops an answer after 2 s. The long answer is truncated, as the sandbox's `resolv.conf` has no `edns0`. glibc then turns to TCP, which `resolveTCP` resets unless any name may be looked up.

**Fix.** The next server is still asked after 2 s, but each is heard for 10 s. Queries over TCP are read, and pass the checks of those over UDP, so their own path is gone. `TestNarrowingToNamesEndsLookupsOverTCP` now shows that no unlisted name leaves on a connection from before a narrowing.

**Test.** `test_a_name_resolves_as_on_the_host`, in `sdk/python/tests/bugs/test_egress.py`.

**Cost.** A query that is never answered counts as a connection for 10 s. A zone transfer gets only its first message.
