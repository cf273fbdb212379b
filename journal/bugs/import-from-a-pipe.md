# An import from a pipe lacked its first files

**Ids:** TK-9. An independent check found it.

**How it showed.** `forkyard image import <(docker export c) NAME` succeeded, without all that came before `bin`.

**Cause.** The source is read twice, first to see what it is. On a pipe the second read went on where the first had stopped.

**Fix.** A source that is neither a regular file nor a directory is `Invalid`, and the error says to use `-`.

**Test.** `TestAPipeIsRefusedAsItCannotBeReadTwice`, which failed without the fix.

**Cost.** That refusal.

**Attempts to break it.** An independent check reran the first script. Both pipes were refused, and a file and `-` were whole. An import from `-` whose gateway was killed failed, and left no image.
