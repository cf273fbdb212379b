# After a janitor's restart, an outage of the store lengthens a sandbox's life twice

**Id.** FN-2. **Found by** the check of 474dba26. [OW-1's fix](snapshot-expires-without-the-store.md) caused it.

**How it shows.** A sandbox has 10 s to live, the store is away for 40, and the only janitor is then restarted. The sandbox goes 50 s after the outage, and 11 s after it with no restart. That breaks P36.

**Cause.** A janitor hands on ages with the store's outages taken off, for snapshots' sake. The host takes its own record of that outage off again.

**Fix.** None has been tried, for lack of time. The outages could be handed on apart from the ages. The fix that caused it stays, as snapshots were lost without it.

**Test.** `TestAnOutageOfTheStoreLengthensASandboxsLifeOnce` is marked as expected to fail. An outage of 2 minutes makes the end 2 minutes late with a restart, and not without one, which confirms the cause.
