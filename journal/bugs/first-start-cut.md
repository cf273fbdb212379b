# A power cut during the first start

**Ids:** RS-9. **Found by** the review of 20b9ba7.

**How it showed.** A power cut in the first moments of a new `forkyard up` leaves a directory that cannot start.

**Cause.** The keys' directory is not synced, and keys that are half made are refused. An etcd whose first start was cut short never becomes ready, and the wait for it
has no deadline.

**Fix.** Key files are synced with their directory, and `up` makes its keys again if the last of them is missing. A new etcd's directory has a marker until it has first
been ready, and one that still has it is begun again. The wait for etcd has a deadline.

**Test.** `TestOnlyAFirstStartThatWasCutShortIsBegunAgain` in [internal/ledger/embedded](../../internal/ledger/embedded/embedded_test.go), and with real cuts
`test_a_power_cut_during_the_first_start_leaves_a_directory_that_starts` in `make known`, which failed without the fix.

**Cost.** Some more syncs at the first start.

**Attempts to break it.** An independent review tried an empty directory for etcd, and first starts that were cut twice and left garbage for the database or the
temporary log. It held: each started and kept its cluster. These were files laid out by hand, not real cuts, and the keys were not tried.
