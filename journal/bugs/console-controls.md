# The console's forms and keys did other things than they said

**Ids:** WEB-1 to WEB-6. A check of the console of 8c5bf625, in Chromium, found them. All but WEB-2 are fixed.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| WEB-3 | "Add up" gave the whole cluster's report for a search that was typed but not sent, or that had a word and no label. A report stayed under a new search. | The report took the labels of the last search. | It sends the search first, and refuses a word. A search clears the report, which also has its time. |
| WEB-4 | The error of a search or a report never cleared, and that of a fork which could not be destroyed cleared too soon. | The forms did not name their click. Another terminal of the same sandbox counted as the same click. | The forms use the buttons' code. An error about something left behind stays until it is dismissed. |
| WEB-5 | A double click on "Pause" also resumed. | "Resume" had taken the button's place. | That button ignores the second click of a pair. |
| WEB-6 | Ctrl+Shift+C killed the command, and Escape destroyed the fork. | Shift was ignored, and Escape closed the dialog. | The first copies, and the second goes to the program. |
| WEB-1 | After the middle one of three snapshots is deleted, the last is shown as a root. "Open a fork" makes and deletes such a snapshot. | A snapshot records only its parent. | The console and `forkyard tree` put it under the last snapshot that was taken of the same sandbox, and show that something between is missing. After a rollback that one need not be its ancestor. |
| WEB-2 | "Open a fork" of a live rollout adds its unsaved bytes to the run's "Stored" for good. | A save is charged to the sandbox that it is taken of. | Open. Charging by the snapshot's own labels would be wrong the other way: that snapshot becomes the rollout's last save, which keeps those bytes stored, and the run's next snapshot would not count them. It needs a snapshot that is no save. |

**Tests.** `test/e2e/console_controls_test.go` has one for each. Those for the fixes failed before them, and that of WEB-2 is marked.
