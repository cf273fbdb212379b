# A client's own repeat swallows a read's `Interrupted`

**Status.** Fixed.

**Ids.** SD-15. **Found by** the independent check of afa1f0ce.

**How it showed.** A pause made a background job fail. The answer to the first `read` was lost on its way, and the repeat gave the job's verdict with no error.

**Cause.** `TellOfMarks` counts a path as told once it has made the error, and ignores the call's key.

**Fix.** It remembers the key that it has told, and tells that one again.

**Test.** `test_the_repeat_of_a_read_is_interrupted_too`.

**Cost.** None is known.
