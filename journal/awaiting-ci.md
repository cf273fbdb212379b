# Changes that are waiting for CI

The commits from 16a5dea9 to cd576e06 have not passed a whole run of CI, so c30e7b3a took them out again. `git revert c30e7b3a` brings them back, with their documents and their journal. Delete this page then.

They add cloned files, recovery and replay, holds, a longer lease, and much speed work on a full host and the fleet. They also fix OU-16 and BQ-1, which are still open in this tree.
Their measurements are in `journal/runs/host-table.md` and `journal/runs/fleet-table.md` of cd576e06.

CI last ran on 4fb94007, and two tests failed:

| Test | Cause | State |
|---|---|---|
| `test_a_store_that_refuses_writes_is_a_problem_before_any_save` | A host skipped a probe after any write, so it took up to 20 s to notice a read-only store. | 190df8f3 fixes it. Only that test has run since, once. |
| `test_a_pickle_has_the_generation_and_no_key` | It runs Python with `-X dev` and wants an empty stderr, where asyncio reported a slow callback on a busy machine. | Open. |

190df8f3 is the only difference in code between 4fb94007 and cd576e06.
