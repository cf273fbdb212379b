# A second hold of the same sandboxes waited for all their saves

**Ids.** PLN-4. **Found by** the check of 8c5bf625 on the control plane.

**How it showed.** Two ranks each called `hold`. One returned at once, and the other after 77 s.

**Cause.** A box had room for one hold, so the second went down the path of an ordinary pause.

**Fix.** A box keeps every call's key and labels. The first call's goroutine does the work, and the commit notes the keys of all that still apply. A resume spends them all.

**Test.** `test_a_run_that_is_left_keeps_what_any_client_has_held` holds twice while the store takes no pack.

**Cost.** None.
