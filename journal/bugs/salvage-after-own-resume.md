# `resume(salvaged=True)` gave older files after its own client's resume by labels

**Status.** Fixed.

**Ids.** RF-4. **Found by** the check of fa0a53cc.

**How it showed.** A worker heard of a loss, its trainer resumed by labels through the same client, and the worker's salvage succeeded with the last save's files.

**Cause.** The first resume moved the shared handle on, so the second named the new generation. RC-5's fix goes by the old one.

**Fix.** The handle remembers the loss that it was moved past, and a salvage by id names that, once.

**Test.** `test_a_resume_by_labels_hides_no_lost_salvage_from_its_own_client`, in `bugs/test_repeats.py`.

**Cost.** A resume by id counts as the handle's own, whoever makes it.

**A bug of the fix.** The check of 45abb282 found EE-4: the handle remembered that through any later work, and so refused the salvage of the next loss once. It now forgets it at its first work, and at any loss. `test_work_after_a_resume_by_labels_can_be_salvaged` failed before.
