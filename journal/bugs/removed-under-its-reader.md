# docker-py's `run(remove=True)` lost the end of the output

**Status.** Fixed.

**Ids.** CW-1. **Found by** the check of fa0a53cc.

**How it showed.** Of 30 MB it returned 12, with no error.

**Cause.** docker-py removes the container before it reads the log's stream. The sandbox went with what it had not sent, and docker-py takes a cut stream for a whole one.

**Fix.** `rm` asks the host whether any reader is behind, which works across gateways. If so the sandbox loses the labels that make it a container, and gets the afterlife of `--rm`, which its reader renews.

**Test.** `test_a_container_that_is_removed_first_gives_its_reader_all`, in `test_docker_edges.py`.

**Cost.** One more call for each `rm` of a container that has printed. `rm -f` still cuts a reader off at once, which docker-py hides (DK-1).
