# A late answer replaces the console's open dialog

**Status.** Fixed.

**Ids.** WB-2. **Found by** the independent check of afa1f0ce.

**How it shows.** Click "open a fork" on A, which has 500 MB of new files, and then on B. Or pause A, close its dialog, and open B's. A's terminal or dialog replaces B's, so the next command or Resume goes to A. B's fork is left running, and a double click leaves one too.

**Cause.** All sandboxes share one dialog and one terminal, and the last answer takes them: `openFork` in `internal/gateway/console/static/terminal.js`, and `batch` and `showDetail` in `detail.js`.

**Fix.** A dialog opens at its click, and an answer draws only into its own sandbox's. A terminal opens only if nothing has been chosen since its click; otherwise its fork is destroyed.

**Test.** `TestConsoleKeepsTheDialogThatWasOpenedLast`, in `test/e2e/console_bugs_test.go`. It has the dialog, and not the terminal.

**Cost.** None is known.
