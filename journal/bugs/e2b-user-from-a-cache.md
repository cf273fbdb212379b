# Whom an E2B command runs as depends on its gateway's cache

**Ids.** CLI-4, which is open. **Found by** the check of 8c5bf625.

**How it showed.** In an image with no account `user`, a command ran `useradd -m user`. Later commands ran as root, but as `user` in a fork and through a second gateway.

**Cause.** A gateway reads the accounts once for each sandbox, and takes the default user from that copy.

**Fix.** None has been tried yet. The default user and home could be settled at the create, and kept in the record that forks inherit.

**Test.** `test_a_fork_runs_commands_as_its_parents_user`, which is expected to fail.
