# One slowly growing command stops its siblings' commands

**Ids.** DSN-1, LIM-1. **Found** by the review of the design and the check of one host's limits, both of 8c5bf625. It is fixed.

**How it showed.** One sibling held 600 MiB of a host of 2 GiB, and added 2.5 MiB a second for 200 s. Its siblings' `echo` took 198 s, on idle cores. The host also refused another snapshot's fork as busy.

**Cause.** The grower counted three times: as pinned memory, as a pledge to double, and as what any sibling's command would need. A command that did not fit waited for as long as anybody grew. That wait counted as backlog.

**Fix.** A pledge to double lapses for good 8 s after its command began, and the command then stops raising its family's figure. Only a sibling that runs the very same command waits for longer, and only if what that has needed does not fit.
Other waits for growth no longer count as backlog. All waits have [one way out](../way-out.md).

**The cost.** Siblings with different commands that each grow for over 8 s can overfill a host, where they used to queue. They then take turns.

**A wrong guess.** Letting pledges lapse for everybody would have interrupted siblings that all run one slow, large test suite. That is why the command's text matters.

**Tests.** `TestNoCommandWaitsLongBesideSlowGrowers` and `TestAnIdleHostRefusesNoGroupBesideASlowGrower`.
