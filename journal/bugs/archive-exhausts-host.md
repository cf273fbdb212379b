# An archive killed its host, or held it

**Ids.** GD-14, GD-3. **Found** by the independent check of afa1f0ce.

**How it showed.** A tar of 1 KiB, with a directory of size -2^47 and then a file of size 2^47, ended the daemon with "out of memory". A name of 500,000 directories kept it spinning, and the sandbox could not be paused.

**Cause.** The unpacker took a negative size from the room that was left, and then allocated a file's whole size. Nothing bounded a name, and each of its directories is looked up from the root.

**Fix.** A negative size, and a name or link beyond `PATH_MAX`, are `Invalid`. Many deep names could still add up, so a call that has looked at 2^23 parts of paths is `LimitExceeded`. Replacing a regular file no longer makes it look up every directory again.

**Other ways.** Heeding the call's context would not help while its caller waits.

**Cost.** One `fstatat` for each entry that replaces something.

**Test.** `TestAnArchiveCannotExhaustItsHost`, in `internal/sandbox`.
