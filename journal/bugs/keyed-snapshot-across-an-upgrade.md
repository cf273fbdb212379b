# A replay across an upgrade gave a snapshot of a later state

**Status.** Fixed. What was left needed an upgrade from afa1f0ce to be undone, and [only neighbouring releases mix](../cluster-level.md#only-neighbouring-releases-mix) now.

**Ids.** OV-2. **Found by** the independent check of 3375b683.

**How it showed.** Three turns ran with `exec(key=, snapshot=True)` on afa1f0ce. After the upgrade, their replay gave three new snapshots of the last state.

**Cause.** The fix of SD-4 changed how such a snapshot is named.

**Fix.** A keyed command that has no notes was started by afa1f0ce, and keeps that build's name. afa1f0ce cannot be taught the new one.

**Test.** The script that showed it. CI has none.

**Cost.** None.
