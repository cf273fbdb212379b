# The console misreads some labels and keys, and drops the focus

**Status.** Fixed.

**Ids.** WB-6. **Found by** the independent check of afa1f0ce.

**How it shows.** A click on the label `q="a"` or `my label=x` lists "none", beside a count of 1. Every 2 s the page drops the focus, the selection and a click that is under way. A key that was pasted with curly quotes hides the form until a reload.

**Cause.** `showRuns` (`internal/gateway/console/static/page.js`) writes a label as text that `parseQuery` reads otherwise. `fill` (`view.js`) replaces every row at each refresh. `fetch` throws for a header that is not Latin-1, and `keepFresh` takes any error but `unauthenticated` to mean signed in.

**Fix.** A query quotes and escapes names and values. A refresh keeps the rows that have not changed. A key that no header can hold is a wrong key.

**Test.** `TestConsoleFindsAnyLabelAndKeepsFocusAndItsForm`, in `test/e2e/console_bugs_test.go`.

**Smaller, open, and with no test.** Escape destroys a terminal's fork with no warning. A host's death shows there as a protocol error. Erase-line is ignored, and the log shows raw colour codes. On a phone the dialog's Close is off the screen.

**Cost.** None is known.
