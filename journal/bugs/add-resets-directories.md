# `ADD` reset the directories that its archive did not list

**Status.** All of TK-3 has since been fixed ([build-mounts.md](../build-mounts.md)). A Dockerfile's text that is no file of the context takes `Dockerfile.dockerignore`.

**Ids:** TK-3, BL-4. Independent checks found them. Four trifles of TK-3 are open.

**How it showed.** After `ADD x.tgz /` of an archive with `tmp/data` and no `tmp/`, `/tmp` had the mode 0755. A home became root's, and a private directory was opened. `COPY` also cut times to whole seconds.

**Cause.** The builder makes up the missing parents, and wrote them to the sandbox like any other entry, in a format without fractions of seconds.

**Fix.** Such a directory is left out where one exists, and the format is PAX.

**Test.** `test_add_leaves_the_directories_that_an_archive_does_not_list`, which failed without the fix.

**Cost.** Every cached `COPY` and `ADD` runs once more, as their keys have changed.

**Four smaller differences,** which the same check saw, are fixed too. `Dockerfile.dockerignore` is read. `COPY --from` keeps extended attributes and capabilities. `COPY` onto a link to a file writes its target.
What a step leaves in `/dev/shm` or in System V objects ends with it. Their tests, in [test_builds.py](../../sdk/python/tests/bugs/test_builds.py), were expected failures. What Docker does there is from memory of BuildKit; no build was run with it.
A stage whose `tar` is not GNU's gives no attributes, and fails a `COPY` that has some. System V objects stay in an image without `ipcrm`.

**Attempts to break it.** An independent check reran the first script, and compared 15 builds with those of 134a32f: owners, modes, links, long and non-ASCII names, and dates in 1960 and 2300. Only the intended difference showed. The four smaller differences were tried once each after 92f9504, and were gone. But a `Dockerfile.dockerignore` is not read if the SDK is given a Dockerfile's text that is no file of the context.

**BL-4,** which another check found in those four fixes, is fixed too. The SDK changed a Dockerfile's CRLF line ends, and so its ignore file was passed over; a twin's ignore file replaced the root's;
`--chmod` was lost on a file with an ACL; a `USER`'s System V segment stayed; and `COPY` onto a link to `/dev/null` was `Invalid`. The tests of the first four were expected failures.
The check that found BL-4 reran its script after 5476aa3, and those five are right. `COPY` onto a link to a missing `/x/` still fails the build, and a name in `/dev/shm` that begins with two dots stays. A stage without GNU's `tar` was not tried.

**Expected to fail,** under `make known`: `test_a_dockerfile_that_is_given_as_text_has_its_ignore_file`, `test_a_copy_onto_a_link_to_a_missing_directory_builds`, `test_a_name_with_two_dots_in_shared_memory_ends_with_its_step` and `test_a_segment_ends_with_its_step_in_an_image_without_ipcrm` in [test_builds.py](../../sdk/python/tests/bugs/test_builds.py).
No fix has been tried for those, and none was compared with Docker.
