# Denying F_NOTIFY fails one of CPython's tests

**Ids:** PAR-2. **Found by** `make parity`.

**How it showed.** `test_fcntl_64_bit` got `EINVAL` in a sandbox that is left alone, and passes in a container.

**Cause.** A restore lost such watches in silence, so [an earlier fix](small-silent-changes.md) denied the call. The test asks for `DN_MULTISHOT` with no event, which watches nothing.

**Fix.** The filter lets through a call that names no event, which only ends a watch. One that does name an event is still denied, as no capture can read such a watch back.

**Test.** The jail's list of denied calls, whose new row failed without the fix. `make parity` no longer excuses the test.

**Cost.** None.

**Attempts to break it.** Nobody has tried yet.
