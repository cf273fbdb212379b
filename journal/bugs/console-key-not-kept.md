# The console has no form in Firefox, and a reload signs out

**Status.** Fixed.

**Ids.** WB-1. **Found by** the independent check of afa1f0ce.

**How it shows.** Firefox 157 shows a JavaScript error, and no form for the key. Chromium 156 signs out at a reload, and shows the error for a wrong key before any is typed.

**Cause.** The key is kept as `sessionStorage.key` (`internal/gateway/console/static/api.js` and `page.js`), which is a built-in method.

**Fix.** `getItem` and `setItem`, under another name.

**Test.** `TestConsoleStaysSignedInAfterAReload`, in `test/e2e/console_bugs_test.go`. It runs in Chromium alone.

**Cost.** None is known.
