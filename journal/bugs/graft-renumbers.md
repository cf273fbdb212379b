# A graft renumbers files that the rollout never touched

**Status.** Fixed, but for a part of BA-5 that has no right answer.

**Ids.** FS-3, US-3, BA-5 and EE-2.

**Found by** the independent check of afa1f0ce.

**How it shows.** In a clean grader, `git apply --3way` refuses an untouched file, or SQLite takes its open database for a moved one. A right rollout scores 0, but only if it made 300 directories, or the store was slow.

**Cause.** A graft kept its numbers only if a comparison of 256 nodes, within 100 ms, showed that none clashed. Otherwise all were shifted.

**Fix.** Both limits are gone. That was not enough: one clash still shifted everything, and our test got one from a file moved in from outside, a write to a hard link, and a renamed directory with a hard link in it.
So a graft from the same path now renumbers only the files that clash (`snapshot/renumber.go`), and a read that fails is an error. A graft from another path is always shifted, with no comparison.

**Test.** `test_files_keep_their_numbers_whatever_the_rollout_did_to_others` failed in all five of its forms without the fix.

**Cost.** `files=` reads, twice, every directory in which the two versions differ. If they are unrelated, it writes those again too. `mounts=` still reads none.

**Attempts to break it.** The independent check of e42f815f found two more ways (BA-5).
- A mount or a second path beside it took the numbers of the rollout's new files. Those of the first such source are now reserved before any graft is made: `test_several_grafts_keep_a_rollouts_numbers`.
- A file with a hard link outside the graft was renumbered if the rollout had only changed its names outside, which moves its count and its ctime. Such a file now stays the task's, with both, and so stays one with those names:
  `test_a_file_stays_as_it_was_when_only_its_names_outside_change`, whose three forms failed without that.
  The check of 45178f51 found that this also kept the count of a file that had lost a name inside (EE-2). That is renumbered again: `test_a_file_that_has_lost_a_name_inside_does_not_count_it`.
  It also showed that an index which the rollout wrote afterwards has the rollout's ctime, and so still does not match.
- **Open:** it is still renumbered if the rollout has changed the file itself, or how many names it has inside. The graft then holds two different files that each had that number, so one must lose it.
  Renumbering the one outside would do to an untouched file what FS-3 did. `test_a_changed_file_with_a_name_outside_keeps_its_number` is expected to fail.

It timed grafts of 40,000 new directories at 1.5 s, against 0.08 before (one run, on a busy machine).
