# Keyed commands ran again on salvaged files

**Status.** Fixed.

**Ids.** FS-6. **Found by** the independent check of afa1f0ce.

**How it showed.** After `resume(salvaged=True)` a trainer repeated its commands with their keys, and each appended its line a second time.

**Cause.** A salvage kept what commands had done to the files, and none of their keys.

**Fix.** Before a command with its caller's own key starts, the key's hash goes into a memfd that the warden holds. A salvage adds those to the keys that the run began with. The repeat is then `Interrupted`: it has run, and its result is gone.
A file beside the upper layer would have needed room on a disk that the sandbox can fill.

**Cost.** A descriptor in the daemon and one in the warden for each sandbox that uses `key=`, and 8 bytes a command, up to 1 MiB.

**Test.** `test_no_keyed_command_runs_again_on_salvaged_files`.
