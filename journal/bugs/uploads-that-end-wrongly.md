# Go's uploads took a cut reader for a whole one, and an archive's first entry of a name won

**Ids.** Two leads of [the check of afa1f0ce](../runs/check-of-afa1f0ce.md), which the check of 8c5bf625 read as still open (J-20). Both are class B.

**How they showed.** Given a reader that failed with an error that wraps `io.EOF`, as a cut connection's does, `Upload` wrote half a file and returned nil. `Import` sent half a tar as if it were whole.
For an archive with two entries of one directory, `WriteArchive` sent the first one last, and it sent a directory again after a later file or link had taken its name. `docker cp` uses that call.

**Cause.** The end was tested with `errors.Is`, though a reader returns `io.EOF` itself at its end. And all of an archive's directories are sent again, in reverse, to set their times.

**Fix.** Only `io.EOF` itself is the end. Only the last entry of a directory is sent again, and none whose name or parent has since been replaced. Python's `upload` walks a tree, which has each name once.

**Tests.** `TestAReaderThatIsCutOffFailsItsUpload` and `TestTheLastEntryOfANameWins`, which look at what the client sends.
