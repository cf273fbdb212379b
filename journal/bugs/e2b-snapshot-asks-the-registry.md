# E2B's `create` from a snapshot asks the registry first

**Id.** CX-12. **Found** by the independent check of afa1f0ce.

**How it showed.** With a mirror of `docker.io` that answered 429, a snapshot could not be started.

**Cause.** `sourcesOf` tries a name as an image first, which pulls, and goes on only after `NotFound`.

**Fix.** A name that has the form of a snapshot's id, and is no image of the cluster, is tried as a snapshot first.

**Test.** `test_a_snapshot_is_started_through_e2b_with_no_registry`, in `bugs/test_open_in_connectors.py`.
