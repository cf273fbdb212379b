# A saved image was imported as a root file system

**Status.** Fixed.

**Ids.** CI-12, CW-4. **Found by** the check of 3375b683, by reading, and shown by that of fa0a53cc.

**How it showed.** `docker save | forkyard image import - NAME` succeeded, and the image held the archive's layers as files. Both SDKs take the same path.

**Cause.** Only the command line tells the kinds of tar apart, and only in a file, which it reads twice.

**Fix.** The command line reads a stream that begins like such an archive through a temporary file. For all other ways in, the host refuses a plain tar whose top is an OCI layout or a docker archive, unless that has `bin`, `etc` or `usr`. The error says to name the file.

**Test.** `internal/cli/testdata/image.sh`, with archives made by hand.

**Cost.** A layout that is meant as data must lie in a directory of the tar.
