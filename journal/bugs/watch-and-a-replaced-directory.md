# A recursive E2B watch dies when a directory becomes a file

**Ids:** CX-19. **Found by** the independent check of afa1f0ce.

**How it showed.** The watch ended with "not a directory", and reported no later change.

**Cause.** Its walk forgives only `NotFound` for a directory that has gone meanwhile.

**Fix.** It also forgives a file, or a loop of links, in the directory's place.

**Test.** `test_a_watch_outlives_a_directory_that_becomes_a_file`.
