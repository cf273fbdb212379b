# A host that is cut from the store attracts work

**Ids:** PR-2. **Found by** the review of 20b9ba7.

**How it showed.** A host that is cut from the store attracts resumes and forks, which then hang.

**Cause.** Placement, `Host.Reserve` and `Host.Resume` ignore the host's problems. Starts that hang are not in its load, so it stays the emptiest.

**Fix.** A host reports itself `stranded` when its probe fails, or its reads have been unanswered for 5 s. Placement leaves such hosts out unless all are,
so warm starts survive an outage of the whole store. A gateway also tells the host whether another would do. If so, a stranded host refuses, and gives up the starts
that it has begun: it pauses each sandbox in the state that it came with. The fork or the resume then goes on elsewhere, within the same call.

**Test.** `TestWorkLeavesAHostThatHasJustLostTheStore` in [test/bugs/unfit_test.go](../../test/bugs/unfit_test.go), which failed without the fix;
`TestHostsThatCannotStartSandboxesAreNotAsked` in the gateway; and `TestAHostWithoutTheStoreGetsNoNewSandboxes` in `make known`.

**Cost.** Host calls have `elsewhere`. When the whole store fails, a cold start may be given up once for each host that does not know yet.
A sandbox that has started by the time that its host is cut off stays there, and waits as in any outage.

**Attempts to break it.** An independent review tried resumes that prefer a real host whose store had just begun to answer 403, to answer 503, or to drop
connections. It held: each sandbox was on the sound host within 6 s, with its file and its generation.
