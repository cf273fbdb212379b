# A store outage of over three minutes lost sandboxes on healthy hosts

**Ids.** LED-5, J-4. **Found by** the check of 8c5bf625's old leads.

**How it showed.** A host could not reach the store for 215 s. Every sandbox that needed a chunk in that time was lost, with the files that it had written.

**Cause.** The pager and lazyfs gave a read three minutes, whatever it failed for.

**Fix.** The cache marks each error of the store that says nothing about the data, and `cache.Waiter` does not count those, or the time in a queue. So a program waits for as long as the outage lasts. A chunk that is missing or damaged still ends its sandbox.
The daemon's own reads through lazyfs still fail after three minutes, since a call that fails loses nothing.

The first version waited for any such error, so a reader of one pack that a healthy store refused waited for ever (XPL-3, found by the check of be7f63f2).
An error now counts, for the old three minutes, while the store answers reads or probes for other names.

One option was to wait only if janitors cannot reach the store either. But a host that is cut off from the store alone has the same unsaved work to lose, and only the caller knows whether a rollout is worth the wait.

**Cost.** A sandbox on a host that never reaches the store again is no longer lost by itself. Its commands wait, and it ends when it is destroyed or its host is stopped.

**Test.** `TestOnlyALastingFailureEndsAReader`. As `TestOnlyAFailingStoreEndsAReader` it asserted the loss after silence or errors.
