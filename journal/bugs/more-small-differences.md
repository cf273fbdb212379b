# More small differences of builds, copies and the E2B layer

**Status.** WK-6 has since been fixed: uploaded links belong to the user ([copies.md](../copies.md)), and an import makes a volume's directory, unless that names a file or something that each sandbox is given, such as `/tmp`.
WK-5 is fixed. E2B's own `copy.go` makes a directory for any wildcard, so we make a file only if the pattern and the destination have the same extension. A write gives the file to its user, and a name stays while an equal snapshot has it. What follows is how it stood before.

**Ids:** WK-5, WK-6. An independent check found it. Part of it is **open.**

**How it showed.** Neither Docker nor E2B's service was run.
- Through E2B, `COPY app-*.jar /app.jar` makes a directory. `files.write` over a file leaves its owner, where E2B's envd gives it to the user. Deleting the older of two equal snapshots takes away the newer one's name (WK-5).
- A cached `COPY` of hard links is used for equal files that are separate. A step fails if the one before has removed the `WORKDIR`. An imported image lacks the directories of its volumes.
  `upload` and `forkyard cp` make links as root. `forkyard cp` changes a link's target that is not UTF-8. A compose file's `pids` limit is neither kept nor refused (WK-6).

**Cause.** In that order: `copyScript` takes any match for several; only a new file gets an owner; `deleteTemplate` goes by digest; `digest` (`builder/files.go`) leaves out links; `run` makes no directory;
`stackLayers` passes over `Volumes`; `ln` runs as root; a listing has only UTF-8; and `_compose.apply` drops the limits that it does not know.

**Fix.** In the templates of Harbor and Inspect, a wildcard with one match copies a file. A `COPY`'s digest covers hard links. `RUN` makes its working directory.
`forkyard cp` refuses such a link, and a compose file's other limits are refused by name.

**Test.** The tests in [test_connectors.py](../../sdk/python/tests/bugs/test_connectors.py) for each, and `test_a_limit_on_processes_is_refused`. The check saw each case fail without its fix.

**Cost.** A task with a `pids` limit no longer runs. `forkyard cp` also refuses a target that truly has U+FFFD.
E2B's cached `COPY` steps are made again once.

**Still open.** Four tests in [test_connectors.py](../../sdk/python/tests/bugs/test_connectors.py) are expected to fail. Other templates of E2B's keep the directory on purpose, as `copy("*.txt", "/new")` may lean on it.
No fix was tried for the owner after `files.write`, the name of an equal snapshot, or the owner of uploaded links.

**Attempts to break it.** An independent check ran imports, builds and E2B templates, and the fixes of hard links and of a removed `WORKDIR` held; `d/*` with one match still makes a directory through E2B. **Two things broke that had worked:** through E2B, `COPY req*.txt /app/.` makes a file `/app`, so a correct solution gets 0 (ZK-1), and a volume that names a file fails the import, or every create if it is a missing `/etc/hosts`, while a missing `/tmp` that is a volume gets mode 0755 (ZK-2). Two odd cases are now refused too: a `RUN` whose working directory is a link to `/proc/self`, and `cp` of a link whose target has a real U+FFFD.

**ZK-1 is fixed:** a destination that ends in a dot is a directory. **ZK-2 is undone:** an import again makes no directory for a volume, as the new bug was worse, and that test is expected to fail again.
`test_a_copy_to_a_dot_makes_a_directory_through_e2b` and `test_an_image_whose_volume_is_a_file_starts` failed before.
An independent check reran both cases. Harbor scored 1 for all three forms of `COPY`, through E2B and through our provider, and all five images with volumes imported and started, with `/tmp` at 1777.
Copies to `.`, `a/.`, `b/./` and `/.` went into directories, and those to `e.` and `.f` made files. In Harbor's templates, a wildcard with one match that is copied to a missing `g/h/..` makes a file `g`; Docker was not run.
