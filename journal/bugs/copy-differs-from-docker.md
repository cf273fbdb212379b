# Builds gave another image than Docker's, and one could spoil the cache

**Status.** UK-8 has since been fixed: `ADD` keeps attributes ([copies.md](../copies.md)), and a start from any image makes its working directory.
UK-4 is fixed. An image keeps its start command as its `CMD`. With `**` the pattern's directory is copied, as E2B's `copy.go` does, but in Harbor's and Inspect's templates. What follows is how it stood before.

**Ids:** UK-4, UK-8, UK-13. An independent check found them, from BuildKit's and E2B's source; neither was run. UK-4 and UK-8 are **partly fixed.**

**How it showed.** A file that was edited while its `COPY` waited was cached under its old digest, for everybody (UK-13). A wildcard beneath a link matched nothing, `--chmod` missed a directory that `COPY` made, and it changed what `ADD`
unpacked (UK-8). Through E2B, `*` left out hidden files (UK-4), and `files.list` gave another directory behind two links (UK-8).

**Cause.** A local context is read once for the digest, and again for the copy. Wildcards were matched against names as they stood, or by a shell. A link's `..` was taken from the path that led to it.

**Fix.** The digests are taken again after the copy, and a step whose files have changed fails. Links are followed up to the first wildcard. `--chmod` holds for a copied directory that is new, and not for an archive's contents.
E2B's `COPY` also matches hidden names in the last part of a pattern that begins with `*`. Links are followed by the sandbox's own paths.

**Test.** `test_a_file_that_changes_during_a_build_spoils_no_cached_step`, `test_a_wildcard_matches_beneath_a_link`, `test_chmod_holds_for_a_copied_directory_only_if_that_is_new`, `test_chmod_leaves_what_add_unpacks_alone`,
`test_a_wildcard_copies_hidden_files_too` and `test_a_link_leads_up_from_where_it_really_is`. All failed without the fixes.

**Cost.** `forkyard image build` reads a third time the files of each step that is not cached. E2B's `COPY` steps are built once more. A step with `--chmod` that an earlier build has cached stays as it was for its week.

**Still open.** These were left, as each cure could fail a build that works now.
- A template built on another lacks its start command, which the image does not keep (UK-4): `test_an_e2b_template_keeps_the_start_command_of_its_base` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py), under `make known`.
  `**` matches one level, as in a Dockerfile, from which we cannot tell it.
- `ADD` drops an archive's extended attributes, and `create` makes no missing `cwd` for a built image (UK-8): `test_add_keeps_attributes` and `test_a_new_working_directory_is_made_for_a_built_image` in [test_builds.py](../../sdk/python/tests/bugs/test_builds.py).

**Also expected to fail,** under `make known`: `test_two_stars_copy_from_any_depth_through_e2b` in [test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py).

**Attempts to break it.** An independent check compared 27 forms of `COPY` and `ADD`, 14 patterns of E2B's `copy` and 11 listings behind links with 4cffd5c, and found no build that had become wrong; BuildKit was not run. A file that was edited during its `COPY` failed the build, and the next build had the right bytes, where 4cffd5c had the wrong ones. As before, `symlink_target` can name the wrong path where `..` follows a link.
