# `docker rm -f NAME` could remove a stranger

**Status.** Fixed.

**Ids.** CI-16. **Found by** the check of fa0a53cc, by reading.

**How it showed.** A name that no container had removed the one whose id began with it.

**Cause.** Docker looks ids up like that too, but its ids are hexadecimal. Ours have 32 letters, so among thousands of containers some begin with a short word.

**Fix.** The beginning of an id must be hexadecimal, or have 8 characters.

**Test.** `test_a_missing_name_removes_no_stranger`, in `test_docker_edges.py`.

**Cost.** A person types more. A name such as `db` can still begin an id, as under Docker.
