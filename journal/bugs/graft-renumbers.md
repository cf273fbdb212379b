# A graft renumbers files that the rollout never touched

**Status.** Fixed.

**Ids.** FS-3 and US-3.

**Found by** the independent check of afa1f0ce.

**How it shows.** In a clean grader, `git apply --3way` refuses an untouched file, or SQLite takes its open database for a moved one. A right rollout scores 0, but only if it made 300 directories, or the store was slow.

**Cause.** A graft kept its numbers only if a comparison of 256 nodes, within 100 ms, showed that none clashed. Otherwise all were shifted.

**Fix.** Both limits are gone. That was not enough: one clash still shifted everything, and our test got one from a file moved in from outside, a write to a hard link, and a renamed directory with a hard link in it.
So a graft from the same path now renumbers only the files that clash (`snapshot/renumber.go`), and a read that fails is an error. A graft from another path is always shifted, with no comparison.
What is left: with two such paths from one rollout, the second one's *new* files may be renumbered.

**Test.** `test_files_keep_their_numbers_whatever_the_rollout_did_to_others` failed in all five of its forms without the fix.

**Cost.** `files=` reads, twice, every directory in which the two versions differ. If they are unrelated, it writes those again too. `mounts=` still reads none.
