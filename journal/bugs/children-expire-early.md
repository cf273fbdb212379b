# Children expire before their fork is answered

**Ids:** CHK-9. **Found by** the review of 20b9ba7.

**How it showed.** A fork that waits out an outage ends as `NotFound` if its children's time to live has run meanwhile.

**Cause.** Inferred: a child's life counts from its record, and not from its start.

**Fix.** A child has at least ten minutes to live until its fork is answered. The gateway starts a shorter time to live just before it answers.

**Test.** `TestAChildsLifeBeginsWhenItsForkIsAnswered` in [internal/gateway/expiry_test.go](../../internal/gateway/expiry_test.go), which failed without the fix, and
`test_children_do_not_expire_before_their_fork_is_answered` in `make known`.

**Cost.** A second transaction for a fork whose time to live is under ten minutes. If its gateway and its caller both die, its children last ten minutes. Records have `starting`.

**Attempts to break it.** An independent review tried 40 children with 3 s to live. All were gone 4.2 s after the answer.
