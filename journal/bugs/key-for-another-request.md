# A key passed for a request that differed

**Status.** Fixed.

**Ids.** RD-19, CY-5. **Found by** the independent check of 81adfa8a.

**How it showed.** A rollback's key with another snapshot did nothing, and succeeded. A command's key with a terminal, or with no input, gave the first one's result.

**Cause.** The first two were not compared. No input was taken for a gateway's own retry.

**Fix.** Each is `AlreadyExists`. A gateway now says that a request has all of its input.

**Test.** `test_a_key_is_for_one_terminal_and_one_rollback` and `test_no_input_is_other_input`, in `bugs/test_keys_and_branches.py`.

**Cost.** 16 more bytes for a keyed command.
