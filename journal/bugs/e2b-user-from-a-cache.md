# Whom an E2B command runs as depends on its gateway's cache

**Ids.** CLI-4. **Found by** the check of 8c5bf625.

**How it showed.** In an image with no account `user`, a command ran `useradd -m user`. Later commands ran as root, but as `user` in a fork and through a second gateway.

**Cause.** A gateway reads the accounts once for each sandbox, and takes the default user from that copy.

**Fix.** The create reads the accounts, and labels a sandbox that lacks `user`. Forks and snapshots inherit the label, and with it the default user is root for good.

**Other ways.** Reading the accounts for every call would agree everywhere, but would let an agent choose whom its grader runs as. Settling at the first command races with other gateways.

**Cost.** The create makes the two reads that the first command used to make, and one more write to etcd if the account is missing.

**What is left.** A sandbox with all 30 keys of metadata has no room for the label. A command that removes `user`, or changes an account's home, is still seen only where the accounts are read afresh.

**Test.** `test_a_fork_runs_commands_as_its_parents_user`.
