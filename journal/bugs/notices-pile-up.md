# Notices piled up in the daemon

**Ids.** SEC-6. **Found by** the review of 20b9ba7.

**How it showed.** A sandbox added thousands of goroutines a second to the daemon, until that died. Its `sysinfo` calls could also take a thread of the daemon each.

**Cause.** Each notice got a goroutine, which went on waiting when its caller was killed. So the limit on threads bounded nothing.

**Fix.** Every wait of a notice can be called off. Whenever a sandbox's waiting notices have doubled, those whose callers are dead are. At most four answers about the machine
are under way for one sandbox, and one more for the host. A panic in an answer kills the sandbox's init, and not the daemon.

**Test.** `TestCallersThatAreKilledAreForgotten`, which left 2,000 goroutines without the fix. `test_notices_of_killed_callers_do_not_pile_up` is no longer expected to fail.
The bound on threads and the panic have no test.

**Cost.** A lock and a map entry for each notice that has a goroutine.

**Attempts to break it.** An independent review had two restored sandboxes flood `MADV_FREE`, `mremap` or `sysinfo` from 200 threads that got signals, and from children of 50 threads that exited in mid-call, for 6 s each. The daemon had at most 890 goroutines and 44 threads.
