# `forkyard report` left out a dead host without naming it

**Ids.** OPS-3. **Found by** the check of 8c5bf625's tools for operators.

**How it showed.** Once a killed host was fenced, the report had half of the sandboxes and no gap. A host that was stopped dropped out at once.

**Cause.** The report walked the members, and a host that is fenced or retired is none.

**Fix.** It names each host that `status` calls dead. From level 5, a host that stops leaves its name under `fy/departed/`, and reports name it for a day, unless it comes back or `forkyard forget` is run. A gateway's own memory would not have outlasted its restart.

**Cost.** One new kind of key, and one more read in each round of tidying.

**Test.** `TestAReportNamesTheHostsThatHaveGone`.
