# Resumes gave a wrong answer about salvaged files

**Status.** Fixed.

**Ids.** RC-4, RC-5 and RC-6. **Found by** the independent check of afa1f0ce.

| | How it showed | Cause | Fix |
|---|---|---|---|
| RC-4 | `resume(salvaged=True)` said that nothing had changed, after its first try had dropped the last save and lost its host. | The key counted only for a paused record. | It counts in every state, and the second loss is `SandboxLost`. |
| RC-5 | It succeeded with older files, as another client had resumed first. | A resume named no generation. | It names the one whose loss it is to end. If another call has recovered that in the other way, it is `SandboxLost`, and a plain resume then accepts. A caller that names none gets a warning. |
| RC-6 | A batch's `SandboxLost` had no `.salvaged`. | The SDK copied two attributes of the first failure. | It copies all. |

**Cost.** A resume whose host dies after the claim now fails, where its repeat used to recover the sandbox in silence.

**What failed.** Taking a save with files alone for a salvage missed a second crash (BY-4). The record now notes, among its keys, which generation's salvage was taken.

**Tests.** `sdk/python/tests/bugs/test_repeats.py`.
