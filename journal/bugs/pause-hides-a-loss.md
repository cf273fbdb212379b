# A pause and a resume hid a loss that somebody else had recovered

**Ids:** UO-2. An independent check found it.

**How it showed.** A host died between a rollout's calls, and an operator resumed its sandboxes. The trainer then paused and resumed one. No call raised anything, and it read an earlier state.

**Cause.** A pause carries no generation, and a resume that names a sandbox accepts any.

**Fix.** A handle notes the generation in its pause's outcome. If that is later than its own, and it has reported no loss, the next resume does not move it on. In Python the next call raises `SandboxLost` once, and in Go calls fail until a second `Resume`.

**Test.** `test_a_pause_and_a_resume_hide_no_loss` and `TestAPauseAndAResumeHideNoLoss`, which failed without the fix.

**Cost.** None on the server. A handle learns only from pauses of its own client, and in Go only from those that list it. After any other, its `resume` accepts a loss, as that is what a resume is for.

**Attempts to break it.** An independent check got no false loss in Python from holds, parks, moves, a new handle or a handle's own rollback. Another client's rollback was raised once, even after three pauses and resumes.
**One thing broke it (XO-4):** in Go, two pauses and resumes with no other call between them still hide that rollback, as at 4cffd5c.

**XO-4 is fixed.** The first `Resume` counted as having told of the loss. Now only a call that has failed does, a rollback and a dial included. So it is after a restore of etcd too.
`TestAPauseAndAResumeHideNoLoss` now makes two rounds, and failed before. A caller that makes only raw calls with `Target` needs a new handle after such a loss.

**Attempts to break it (XO-4).** An independent check ran XO-4's case again, and then one and three rounds before a command, a write, a download, a snapshot, a rollback and a dial. Each failed once, and worked after a `Resume`. **Raw calls fail however often the caller resumes (YC-4),** where at 9cf7d7a the second `Resume` cured them.
The same check read the changed test: it is as strict, and fails both without this fix and without UO-2's.
