# afa1f0ce's SDK repeated input that a newer one had sent

**Status.** Fixed.

**Ids.** CY-21. **Found by** the independent check of 81adfa8a.

**How it showed.** `a`, `b` arrived as `abb`.

**Cause.** A piece with an offset left no key, and that SDK sends only keys.

**Fix.** Such a piece leaves its key too.

**Test.** `test_an_earlier_sdk_repeats_no_input_of_this_one`, in `bugs/test_keys_and_branches.py`.

**Cost.** 8 bytes a piece.
