# A Dockerfile could use up a gateway's memory

**Ids:** SEC-11, KN-9. **Found by** the review of 20b9ba7.

**How it showed.** Each of these took 1 to 1.5 GiB, with no limit: `ARG A=$A$A` 24 times; `COPY --chown` after a stage had made `/etc/passwd` 300 MB long; `ADD` of a small gzip
of long-name records; and `COPY --from` a stage whose `tar` wrote names of 1 MB. Nested `${a:-` overflowed the stack.

**Cause.** The builder bounded only the number of an archive's entries and their contents, and those for one archive at a time.

**Fix.** `builder/limits.go` has the limits, and a build has one account for all its archives and variables, in pools that all builds of the process share (`quota`).
- The lexer gets variables through a meter, which knows the most that the word may have grown to, `${A//?/$A}` included. E2B's templates have the same sum.
- Paths, their sum and implied directories are counted, and no string keeps a PAX header in memory.
- An archive is opened twice, to find out that it is one. zstd's window is bounded and charged.
- `/etc/passwd` is read a line at a time. `.dockerignore`, the sources of an instruction and the matches of a wildcard are bounded.
- A false `tar` that leaves out the file asked for is `Invalid`; by reading, it was a panic.

**Test.** `internal/builder/limits_test.go`, and the last two tests of `sdk/python/tests/test_gateway_memory.py`. All five failed without the fix.

**Cost.** A Dockerfile of over 1 MiB is refused. Large builds may wait for each other, and are `Refused` if nothing moves for a minute. [The limits](../../docs/limits.md).

**Attempts to break it.** An independent review tried nested replacements, replacements through a default and through a continued line, 30,000 by 30,000 characters, and a
here-document of 40,000 variables; memory held. They found that a script with 4,200 `$` was refused, which is mended. They also found that 30,000 `ARG` lines gave no answer in 25 s, as each word
copies all variables. That takes a core until the build's caller goes or its time is up, and is open, as a part of [KN-45](smaller-holes.md).
