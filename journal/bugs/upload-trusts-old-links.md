# `upload` follows a rollout's link in a graft, or from before an upgrade

**Ids.** FS-7 and OT-12. **Found by** the independent check of afa1f0ce.

**How it shows.** A rollout makes `tests` a link to `/tools`. An upload to a grader that has that tree grafted in overwrites `/tools/check.py`, if the grader's snapshot was made after the link (FS-7). The same happens in any sandbox that 4cffd5c6 saved (OT-12).

**Cause.** A link is taken for the image's if its `ctime` is before the time at which the sandbox left its image. A graft brings another line's times, and a save of 4cffd5c6 has no such time.

**Fix.** A graft takes the earliest time of its sources. Onto an image, that needs two fields of level 3. For a save with no time, it is the earliest `ctime` of the three files in `/etc` that were furnished then.

**Cost.** A link that was made in a grader's image after the rollout began is taken for the rollout's: an upload refuses to go through it, or replaces it.

**Test.** `test_an_upload_follows_no_link_of_a_graft` and `TestAnUploadFollowsNoLinkOfAnOlderSave`, which were expected failures, and `test_an_upload_follows_no_link_of_a_graft_onto_an_image`.

**EC-4 is open, and caused by this fix.** The check of 4825eda9 showed that cost in plain use: with `mounts=` of a snapshot that is older than the image, an upload replaces the image's links anywhere on the disk. A graft's time should count only beneath its path. It has no marked test.
