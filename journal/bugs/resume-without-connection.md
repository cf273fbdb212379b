# Waiting commands kept a resume from being sent

**Ids:** CL-17. **Found by** the review of 20b9ba7.

**How it showed.** Commands that waited for a resume could hold all of a client's connections, so that it was never sent.

**Cause.** All calls shared one pool, and the wait for it has no limit.

**Fix.** Resumes have a pool of their own, and so have input, signals, and pauses with destroys.

**Test.** `test_a_resume_gets_a_connection`, which was an expected failure until the fix, and `test_calls_that_wait_for_a_resume_do_not_keep_it_from_being_sent`.

**Cost.** A client may open half as many connections again as `max_connections`. By default 1,024 such calls of a kind are in flight at once, where 8,192 could be; one call may name any number of sandboxes.

**Attempts to break it.** An independent review broke its first form, in which signals shared the pool of pauses and destroys. With `max_connections=16`, eight signals
that waited, as on a held sandbox, kept a destroy from being sent. The second test now has that case. Nobody else has tried the present form.
