# `ADD` reset the directories that its archive did not list

**Ids:** TK-3. An independent tester found it.

**How it showed.** After `ADD x.tgz /` of an archive with `tmp/data` and no `tmp/`, `/tmp` had the mode 0755. A home became root's, and a private directory was opened. `COPY` also cut times to whole seconds.

**Cause.** The builder makes up the missing parents, and wrote them to the sandbox like any other entry, in a format without fractions of seconds.

**Fix.** Such a directory is left out where one exists, and the format is PAX.

**Test.** `test_add_leaves_the_directories_that_an_archive_does_not_list`, which failed without the fix.

**Cost.** Every cached `COPY` and `ADD` runs once more, as their keys have changed.
