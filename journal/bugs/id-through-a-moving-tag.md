# An image's or a build's id gave another worker's image

**Ids.** CY-22, CY-25. **Found** by the check of 81adfa8a.

**How it showed.** While workers moved one tag, `docker run ID`, `docker tag ID` and E2B's `TEMPLATE:BUILD_ID` took what the tag had by then.

**Cause.** Both layers turned the id into a name, and used that in a second call.

**Fix.** `Fork`, `NameImage` and `DeleteImage` take `only_if`, which is checked against the record that guards their transaction. The layers look the id up again if that fails.

**Test.** `test_an_id_means_one_image_while_its_tag_moves`, in `test_docker_edges.py`, and `test_a_builds_id_means_one_build_while_a_tag_moves`, in `test_e2b_edges.py`. The check's own script was not kept, and so not run again.
