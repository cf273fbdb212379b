# Slips of the command line and of `upload`

**Status.** A sandbox that has not been saved [is compared with what it came from](diff-of-a-fork.md). Otherwise UK-7 is an explicit error: `forkyard diff ID` is `NotFound` if its image is newer than it. A first snapshot that was taken after its image was replaced, and whose sandbox is gone, is still compared with the new one: no record says which it was.

**Ids:** UK-7, UK-11 (its first two parts). An independent check found them. UK-7 is **partly fixed.**

**How it showed.** `forkyard cp .. BOX:/task/in` overwrote files in `/task`. `cp` of a FIFO copied nothing, and `exec -d` dropped its stdin, though its help said otherwise. Python's `upload` left out what was in a directory that it could not read.
What `create --start` ran was killed for 256 MiB of log. None gave an error.

**Cause.** `..` was joined to the destination as a name. Special files had no case. `rglob` passes over what it cannot read. The limit on output was the default.

**Fix.** `..` is copied as `.` is. A special file that is asked for by name, and a directory that cannot be read, are errors. `--start` and E2B's start command have no limit on output. `--detach` still reads no stdin, as a script
that starts a server with an open pipe would wait for ever; the help now says so.

**Test.** [cp.sh](../../internal/cli/testdata/cp.sh), [build.sh](../../internal/cli/testdata/build.sh) and `test_an_upload_fails_for_a_directory_that_it_cannot_read`, which failed without the fixes. E2B's start command has no test of this.

**Cost.** Those new errors.

**Still open.** `forkyard diff ID` compares a sandbox with the image that has its image's name now. A cure needs the first image's root in every record, which would keep it from being collected.
`test_a_sandbox_is_compared_with_the_image_that_it_came_from` in [test_builds.py](../../sdk/python/tests/bugs/test_builds.py) is expected to fail.

**Attempts to break it.** An independent check ran `cp` with `..`, `../`, `.`, a link, `/dev/stdin`, `/dev/null` and a FIFO, and nothing was written above the destination or left out silently. An E2B start command that wrote 300 MiB lived on, where 4cffd5c killed it. `create --start` and the unreadable directory were only read.
