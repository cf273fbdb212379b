# Input in pieces went on into an older state

**Status.** Fixed.

**Ids.** SD-17. **Found by** the independent check of afa1f0ce.

**How it showed.** A host died between two rows of `start(stdin=rows)`, and another thread resumed the handle. The call succeeded, with a row missing.

**Cause.** Each piece read the handle's generation anew.

**Fix.** `send`, `kill`, `resize` and streamed input carry their command's generation. Each piece of a write or an upload carries that of the one before, in Python and in Go.

**Cost.** None.

**Test.** `test_no_piece_goes_into_another_state_than_the_last`.
