# An open E2B watch undid an acknowledged pause

**Id.** CX-1. **Found** by the independent check of afa1f0ce.

**How it showed.** Seconds after `pause()` the sandbox was live, and its timeout then destroyed it.

**Cause.** The watch checked the record, and then listed. During a pause the record is still live, so the listing waited, and then resumed the sandbox, as any call does.

**Fix.** Its calls carry `Target.passive`, and resume nothing. A look that meets a pause is left out.

**Test.** `test_a_watch_undoes_no_pause`, in `test_e2b.py`.
