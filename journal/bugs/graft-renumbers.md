# A graft renumbers files that the rollout never touched

**Status.** Fixed, but for a part of BA-5 that has no right answer, and is in the manual.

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
- **What is left:** it is still renumbered if the rollout has changed the file itself, or how many names it has inside. The graft then holds two different files that each had that number, so one must lose it.
  Renumbering the one outside would do to an untouched file what FS-3 did. `test_a_changed_file_with_a_name_outside_keeps_its_number` is expected to fail.

It timed grafts of 40,000 new directories at 1.5 s, against 0.08 before (one run, on a busy machine).

## Why the rest has no fix
Let `/repo/b` and `/outside` be one file with the number N, let the rollout change it, and graft `/repo`. The grader should then find three things:

1. `/repo/b` has the rollout's bytes, and the number N that the rollout's index has.
2. `/outside` has the task's bytes, and the number N that the task's programs know.
3. Two names with one device and number are one file. `cmp`, `diff`, `cp` and `tar` rely on that, and do not read both.

Any two of these exclude the third. If the rollout has changed only the file's names, the bytes agree, but the same holds for the `ctime`: an index from before the change has one, an index from after it has another, and a file has only one.

| Option | Why not |
|---|---|
| Let the change reach `/outside`, as a real hard link would | A rollout could then alter the grader's own files, which `files=` exists to prevent. |
| Renumber `/outside` | It passes the marked test by moving the fault to a file that the caller did not graft, and that the task's running processes may hold. Finding its names also reads every directory that has links. |
| Give the graft another device | An overlay shows one, and `find -xdev`, `du -x` and `mv` would take the graft for another file system. |
| Add 2^32 to the number, as git keeps only 32 bits | The stubs in every saved process show only those 32 bits, so the third demand would fail. |

A copy by `tar`, `rsync` or `docker cp` keeps no number or `ctime` of any file. One form could be fixed, and is not: if several grafts together cover all names of a changed file, each still renumbers its own.
