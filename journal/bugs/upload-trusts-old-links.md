# `upload` follows a rollout's link in a graft, or from before an upgrade

**Ids.** FS-7 and OT-12. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** A rollout makes `tests` a link to `/tools`. An upload to a grader that has that tree grafted in overwrites `/tools/check.py`, if the grader's snapshot was made after the link (FS-7). The same happens in any sandbox that 4cffd5c6 saved (OT-12).

**Cause.** A link is taken for the image's if its `ctime` is before the time at which the sandbox left its image. A graft brings another line's times, and a save of 4cffd5c6 has no such time.

**Why it stays.** No fix has been tried. A graft could take its sources' earliest time.

**Test.** Expected to fail, in `make known`: `test_an_upload_follows_no_link_of_a_graft` in `sdk/python/tests/bugs/test_steered_by_a_rollout.py`, and `TestAnUploadFollowsNoLinkOfAnOlderSave` in `test/upgrade`.
