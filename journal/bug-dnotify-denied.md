# Denying F_NOTIFY fails one of CPython's tests

**Ids:** PAR-2. It is open.

**How it shows.** `test_fcntl_64_bit` gets `EINVAL` in a sandbox that is left alone, and passes in a container.

**Cause.** A restore lost such watches in silence, so [an earlier fix](bug-small-silent-changes.md) denied the call. The test asks for `DN_MULTISHOT` with no event, which watches nothing.

**Test.** Expected to fail in `make parity`: the group of this id in [differences.txt](../test/parity/testdata/differences.txt).

**Fix.** None has been tried yet. The filter could let through a call that names no event.
