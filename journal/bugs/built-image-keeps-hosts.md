# A built image keeps a step's `/etc/hosts` and `/etc/resolv.conf`

**Ids:** WK-3. An independent check found it.

**How it showed.** After an `ADD` or a `COPY` of the empty files that `docker export` gives, `localhost` was unknown and there was no resolver. What a `RUN` writes there stays too. Docker mounts its own over them; it was not run.

**Cause.** `furnish` (`sandbox/rootfs.go`) writes those files only for an imported image. A built one is a snapshot.

**Fix.** A Dockerfile's step reads those two files and `/etc/hostname` before and after its work, and puts back any that has changed.

**Test.** `test_a_built_image_gets_its_hosts_and_its_resolver` in [test_connectors.py](../../sdk/python/tests/bugs/test_connectors.py), which failed without the fix.

**Cost.** Twelve small file calls for each step that is not cached. A line that a Dockerfile adds to `/etc/hosts` is gone after its step, as with Docker. Steps that were cached before keep what they had.
E2B's templates are no containers, and keep what their steps write there.

**Attempts to break it.** An independent check built with steps that turn these files into a directory, a FIFO, a link or 100 kB, or that remove or move `/etc`, and the files came back. A `chmod` alone stays. Two odd things differ from before: a later stage's `COPY --from` of `/etc/hosts` gets ours in place of what was copied there, and a step that leaves `/etc` as a file fails.
