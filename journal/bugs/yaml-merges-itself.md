# A YAML mapping that merges itself costs a gateway seconds

**Ids:** CF-6. [An independent check](../runs/check-of-17b9944e.md#finds) found it. It is fixed.

**Cause.** compose-go looks for cycles by path, and leaves `<<` out of paths. So it follows `&a {<<: *a}` until its limit of 100,000 visits, and compares each visit with all the earlier ones.

**Fix.** The gateway first parses each file into nodes, and refuses an alias that is inside its own anchor. An alias can only refer back, so every cycle has such an alias. A lower limit on visits would have refused large files.

The same comparison made 8,000 uses of one anchor, with no cycle, take 4.4 s on a busy machine. So a request may now have 2,000 aliases.

**Test.** Four cases of `TestWhatCannotBeDoneIsRefusedByName`.
