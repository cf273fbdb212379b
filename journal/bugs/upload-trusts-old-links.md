# `upload` follows a rollout's link in a graft, or from before an upgrade

**Ids.** FS-7 and OT-12. **Found by** the independent check of afa1f0ce.

**How it shows.** A rollout makes `tests` a link to `/tools`. An upload to a grader that has that tree grafted in overwrites `/tools/check.py`, if the grader's snapshot was made after the link (FS-7). The same happens in any sandbox that 4cffd5c6 saved (OT-12).

**Cause.** A link is taken for the image's if its `ctime` is before the time at which the sandbox left its image. A graft brings another line's times, and a save of 4cffd5c6 has no such time.

**Fix.** From level 3 a state has the time of each graft's source, which counts beneath that graft's path. For a save with no time, it is the earliest `ctime` of the three files in `/etc` that were furnished then.

**Cost.** A salvage keeps only the earliest of those times, for the whole disk. An upload then refuses to go through a newer link of the image, or replaces it.

**Test.** `test_an_upload_follows_no_link_of_a_graft` and `TestAnUploadFollowsNoLinkOfAnOlderSave`, which were expected failures, and `test_an_upload_follows_no_link_of_a_graft_onto_an_image`.

**Attempts to break it.** The first fix used the earliest time for every disk. The check of 4825eda9 found EC-4: with `mounts=` of a snapshot that was older than the image, an upload replaced the image's links. `test_an_older_mount_leaves_the_images_links_trusted` shows it.
