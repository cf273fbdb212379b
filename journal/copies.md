# Copies go as archives, which the host unpacks

**Ids:** GK-2, BK-4, WK-6, UK-8, UK-11.

## Problem
`upload`, `forkyard cp` and the builder each had their own way of putting files in a sandbox. The first two made three calls a file, and ran `ln` and `chmod` for what the calls lacked. The builder ran the image's `tar`.
So times were lost, links belonged to root, names had to be UTF-8, an image without `tar` gave no files, and a link that an agent had planted led the tests' expected output over its answer.

## The call
1. **One long stream.** It would hold a host's state across a pause or a move, and could be repeated only from its beginning.
2. **Whole tars of a few MiB, each a call with a key.** Chosen. A large file goes on under a PAX record, and directories are sent again at the end, for their times. Retries, pauses and held sandboxes then work as for `WriteFile`.

`ReadArchive` is a stream, as only the builder uses it, and a step that is cut is begun again. `download` and `cp` still go file by file, with names as bytes and with times: that carries on after a cut, and works on older hosts.

A host of level 1 has neither call. `upload` is then `Incompatible`. A build falls back on the image's `tar`, since an old SDK reaches a new gateway's builder in the middle of an upgrade.

| 3,000 files of 500 bytes, three runs on four cores of a very busy machine | s |
|---|---|
| One `tar` on a command's stdin | 0.51 to 0.94 |
| `upload` | 0.56 to 0.75 |
| `forkyard cp` | 0.33 to 0.63 |
| `forkyard cp` before, on the same host | 2.5 to 3.1 |

## Whose link is it
`/bin` must be followed, and `/tests/expected` must not.
1. **Follow those of the lower layer.** After a pause or a fork the agent's are there too.
2. **Follow a list of usual ones.** An image's own `/app -> /srv/app` would stop working.
3. **Follow those whose `ctime` is from before the sandbox, or its ancestor, was started from an image.** Chosen. No call sets a `ctime`, moving a link changes it, and snapshots keep it. Every link in a chain is judged.

Beneath the destination any other link is replaced, as by `docker cp`. On the way to it one is refused, since a trainer may have made it on purpose. A save that an older build has written has no such time, and all that it holds is trusted.
Docker's layer, and the Harbor provider outside `/tests`, follow every link on the way to the destination: an agent that could make an upload fail would escape its score.

## Times
An [earlier fix](bugs/artifacts-lose-their-times.md) gave four new wrong rewards. Three go with the design: directories have their times, no command line has the names, and no program of the sandbox runs.
The fourth is Docker's too. Harbor builds a separate verifier's image after the agent has run, so a source file with its true time looks older than the program in that image.
- Giving every file the time of its upload, in order, loses true times, and the order between two uploads.
- Moving all times forward puts some in the future, where `make` never settles.
- Chosen: the provider presses the times between the job's start and the image's making into the moment after that, a million to one. Order is kept to the millisecond. Older times, and those of later trials, are true.

A tool that compares whole seconds sees those pressed times as equal. Both cases of `test_a_separate_verifier_sees_that_an_edit_is_newer` guard this.

`forkyard cp` out of a sandbox does not keep the times of links, and a time after 2262 wraps. `download` keeps both.

## Links into `/dev`
File calls see the disk without its mounts. A path with a link in it is now resolved first, and refused if it ends in `/dev`, `/proc` or `/sys`. One without costs one more `openat2`.
