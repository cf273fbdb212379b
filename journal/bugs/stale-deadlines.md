# A warden that stood still acted on stale deadlines

**Ids:** HO-16. **Found by** the review of 20b9ba7.

**How it showed.** The warden was stopped for 9 s while renewals succeeded. When it went on it froze the sandboxes, and a program saw `EINTR`.

**Cause.** It judged each queued deadline in turn.

**Fix.** It reads all that is queued before it freezes. A needless freeze would now be hidden as well ([the fence](fence-cuts-calls-short.md)).

**Test.** `TestStaleDeadlinesFreezeNobody` (warden), which failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried stopping the warden for 3, 6, 9 and 12 s over five sandboxes in blocking calls. None was cut short.
