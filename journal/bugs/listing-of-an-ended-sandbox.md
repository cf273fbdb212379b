# E2B's recursive listing gave a part, if its sandbox ended

**Id.** CZ-4. **Found** by the check of 3375b683.

**How it showed.** With `kill` during it, a listing had 5,216 of 8,000 entries and no error.

**Cause.** The sandbox's `NotFound` was taken for a directory's.

**Fix.** After a directory or a link's target that is not found, the layer asks for `/`.

**Cost.** One more call for each broken link.

**Test.** `test_a_listing_whose_sandbox_ends_is_whole_or_fails`, in `bugs/test_connectors_in_stalls.py`.
