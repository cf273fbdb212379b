# A pause by label fails for the destroyed

**Ids:** KN-23. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A pause by label raises `NotFound` if one of its sandboxes is destroyed meanwhile.

**Cause.** Only a destroy takes a sandbox that is gone for done (`gateway/batch.go`).

**Fix.** A batch by label leaves out a sandbox that has gone since the listing, as it would have a moment later. That holds for resumes and parks too, and in
the SDKs, which repeat the undecided part of such a batch by id.

**Test.** `TestABatchByLabelPassesOverWhatIsDestroyedMeanwhile` in [internal/gateway/detour_test.go](../../internal/gateway/detour_test.go), which failed without the fix, and
`test_a_pause_by_label_passes_over_the_destroyed` in `make known`.

**Cost.** None.

**Attempts to break it.** An independent review tried three rounds of pause and resume by label over 24 sandboxes while half were destroyed. It held.
