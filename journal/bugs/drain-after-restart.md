# A drain of a host that has just restarted pauses nothing

**Ids:** CHK-2. **Found by** the review of 20b9ba7.

**How it showed.** From about 6 to 13 s after a host restarts, a drain reports success and has paused nothing.

**Cause.** `ledger/view.go` orders a host's incarnations by the revision at which their keys were last changed. Marking the old one dead makes it pass for the newest, and
`drainRound` takes each sandbox for one that has left.

**Fix.** Of the incarnations of one name, dead ones sort first. A host also says which incarnation answered a drain, and if that is not the one asked, the drain is `Unavailable`.

**Test.** `TestADrainReachesTheNewestIncarnation` and `TestADrainThatAnotherIncarnationAnswersIsUndecided` in [internal/gateway/restart_test.go](../../internal/gateway/restart_test.go), which
failed without the fix, and `TestDrainOfARestartedHost` in `make known`.

**Cost.** A field in the answer to `Drain`.

**Attempts to break it.** An independent review tried three crashes of one real host in a row, with a drain about 2, 3 and 7 s after each. It held: every drain
paused all four sandboxes.
