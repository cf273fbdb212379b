# afa1f0ce's SDK repeated input that a newer one had sent

**Status.** Fixed.

**Ids.** CY-21. **Found by** the independent check of 81adfa8a.

**How it showed.** `a`, `b` arrived as `abb`.

**Cause.** A piece with an offset left no key, and that SDK sends only keys.

**Fix.** Such a piece leaves its key too.

**Cost.** 8 bytes a piece.

**Since then.** Clients before 0.2.0 are [no longer supported](../cluster-level.md#only-neighbouring-releases-mix), so the fix and its test are gone.
