# A pause by label missed the forks that were made during it

**Ids.** CL-10. **Found by** the review of 20b9ba7.

**How it showed.** It succeeded while those ran on, unsaved.

**Cause.** The labels were listed once, at the start.

**Fix.** `Pause` and `Destroy` list again when they have done, until a listing finds nothing new. After eight they say `Unavailable`, and clients repeat them.

**Test.** `test_a_pause_by_label_includes_forks_made_during_it`, which was an expected failure until the fix.

**Cost.** One more listing for each. A pause does not return while forks with its labels are made without a break. A fork after it has returned is not held.

**Attempts to break it.** A reviewer who did not write the fix made 8 forks during a pause of 25 sandboxes, three times. All were paused and reported.
