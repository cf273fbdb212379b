# The console's errors vanish

**Status.** Fixed.

**Ids.** WB-4. **Found by** the independent check of afa1f0ce.

**How it shows.** "Open a fork" of a sandbox with a traced process is refused, but the error shows off screen, for under 2 s. A terminal that is closed during a network cut looks closed, and its fork lives on for up to an hour.

**Cause.** A click's error goes to `#problem`, at the top of the page, which `keepFresh` (`internal/gateway/console/static/page.js`) clears after each refresh. `onclose` (`terminal.js`) ignores the outcome of its `Destroy`.

**Fix.** The error of a click stays in view until it is dismissed. So does that of a fork's `Destroy`.

**Test.** `TestConsoleKeepsTheErrorOfAClick`, in `test/e2e/console_bugs_test.go`. It has the refused fork alone.

**Cost.** None is known.

**Two more forms.** A failed cleanup replaced the error that named the fork which lived on; both are now shown. And an error stayed after the same click had succeeded; that now clears it.
`TestConsoleNamesAForkThatItCouldNotDestroy` and `TestConsoleClearsAnErrorOnceTheSameClickSucceeds` both fail on 7865d2df.
