# A sandbox expires while its resume or its save waits for the store

**Ids:** WO-1, YO-4, ZO-1 to ZO-5. An independent check found it. All are fixed by [one rule](../expiry.md), which has replaced the fixes below and some of their tests.

**How it showed.** Sandboxes had 20 s to live, and the store was away for 40 s.
- One had been paused, and was resumed meanwhile. The resume succeeded when the store was back, and the next call was `NotFound`. Its acknowledged pause was gone.
- Others were renewed every 3 s, during a snapshot, a drain or a shutdown of their host. The renewal waited for 37 s, and was `NotFound`. The drain said that it had paused the sandbox.
- A pause that was asked for in time failed as `NotFound`.

With no outage they lived, and so did one that was renewed through the outage with no save under way. That breaks P29, P30 and P35.

**Cause.** A claim started the time to live afresh (`claimLocked` in `host/life.go`), and the start then waited for the store. Only a fork's children had a grace for that.
`Host.Update` needed the box's lock, which a start or a save holds for as long as the store takes. The janitor's clock stopped only for [an outage of etcd](outage-uses-up-lives.md). By reading, a slow store does the same.

**Fix.**
- If the host has not answered in 5 s, or in a quarter of what is left of the life, a gateway writes a new time to live to the ledger itself, as it did for a paused sandbox. The commit's rules allowed that already, and the host reads the record again when its own commit conflicts. An update that also changes the network still goes through the host.
- A host renews the sandboxes that it has claimed, at half of their time to live, until it answers their resume or ten minutes have passed (`keepAliveLocked`).
- The janitor's clock stands still while its probe of the store fails.

**Tests.** `TestARenewalDoesNotWaitForTheHost` (gateway) and `TestAnOutageOfTheStoreUsesUpNoLife` (janitor) fail without the fix. `TestASandboxLivesUntilItsResumeIsAnswered` (host) tests the new renewal alone. Each also checks that the life ends afterwards.
The check's cases in [test_janitor.py](../../sdk/python/tests/bugs/test_janitor.py) now pass, under `make known`.

**Cost.** Nothing expires while no janitor can reach the store, and lives that span an outage end that much later. A renewal no longer shows that the host is well: it succeeds until the host has been marked dead.
A resume that takes over half of a time to live costs a write for each sandbox, each time that passes.

**Still open.** A pause does not renew its sandbox. So one that nobody renews expires during its pause if the store is only slow, if only its host cannot reach it, or in the 17 s that a janitor may take to notice an outage.
Renewing as a resume does was weighed and not tried: it would add reads and writes to every long preemption, when etcd is busiest.
`test_a_pause_that_is_asked_for_just_in_time_outlasts_an_outage_of_the_store` is expected to fail.

**Attempts to break it.** An independent check raced 1,317 renewals, native and by E2B, with about 100 each of snapshots, pauses, rollbacks, forks, parks and network updates, through a drain, a kill and a stop of a host: no time to live, rule or file was wrong.
Three things broke that had held before the fix: E2B's `connect` during a pause on timeout said "running", and the sandbox was then paused (YO-1); with a host 150 ms from etcd, four renewals a second kept a snapshot, a pause and the host's shutdown from committing (YO-2); and an overdue displaced sandbox was destroyed when its cluster's only host was stopped again during an outage of the store (YO-3).
With only the janitor cut off from the store, a sandbox with 5 s to live still ran after a minute, while E2B's API called it gone (YO-4); `keepAliveLocked` was only read.

**YO-1 to YO-3 are fixed.** At first a gateway wrote every renewal itself. Now it asks the host first, and never goes past it for a sandbox with `pause_on_expiry`, which expiry does not destroy. `keepLost` writes only once half of the life has gone.
An outage of etcd or the store begins the grace of displaced and lost sandboxes afresh. `TestARenewalIsLeftToAHostThatAnswers` and `TestAnOutageOfTheStoreUsesUpNoGrace` failed before. YO-4 stays open, as a cost of the janitor's stopped clock: to keep a sandbox too long is better than to lose it.
`test_a_sandbox_expires_while_the_janitor_cannot_reach_the_store` is expected to fail.

**Attempts to break it, after those fixes.** An independent check reran the cases of WO-1 and YO-1 to YO-3, which all passed, and raced 1,936 renewals with saves, a drain, a kill and a stop of a host: nothing was wrong.
Three things broke that had held at 9cf7d7a: an update with no key, which the gateway had written, was applied again by its host over a later one, and the sandbox was destroyed (ZO-1); with a host 150 ms from etcd, four overlapping renewals a second kept a pause of over 5 s from committing (ZO-3); and a displaced sandbox did not expire while outages of the store came more often than its time to live (ZO-5).
Two parts of WO-1 came back: a loop that renewed six sandboxes in turn during a slow drain waited 5 s for each, and lost the one with 20 s to live (ZO-2); and one with `pause_on_expiry` that was renewed in time, during a long snapshot, was paused all the same (ZO-4).

**ZO-1 is fixed.** An independent check found that a host could apply an update with no key after the gateway had, and over a later one, so that the sandbox expired. The gateway now gives it a key. `TestAHostCannotApplyARenewalThatWentPastIt` failed before.
Another reran that case, and the later update held, twice. So did the last of three on each of six sandboxes, native and by E2B, during one stall of their host's link to etcd. Equal updates with no key were each applied, to a running sandbox and to a paused one.

**ZO-2 to ZO-5 are open.** ZO-2, ZO-4 and ZO-5 each have a test in [test_janitor.py](../../sdk/python/tests/bugs/test_janitor.py) that is expected to fail, under `make known`. ZO-3's is in [test_renewals.py](../../sdk/python/tests/bugs/test_renewals.py).
