# A stopping host gave up after two tries on a sandbox that could not be captured

**Ids.** LED-6, J-5. **Found by** the check of 8c5bf625 on old leads.

**How it showed.** An obstacle that would have passed in 40 s cost the sandbox all its processes at a shutdown. Its files were saved, and the loss was explicit.

**Cause.** `host/leave.go` allowed two tries, which take 11 s.

**Fix.** At that moment the host now saves the files and lets the processes run on (`host/reprieve.go`). It then tries for `--wedged-after`, a minute by default, and saves the files again each quarter of that.
The copy is made under the cgroup's freezer, as ptrace cannot stop a traced process (`sandbox/copy_files.go`). If the files cannot be copied so, the host gives up at once, as it did.

**A bug that this caused** (VHO-1, found by the check of cd2f9bc4). Clients assume that a save of files alone ends its generation, so one more call after the copy made a replay succeed without the processes.
The copy now skips a call's number, so every client finds a change that it cannot make again, and the replay is `Diverged`. In that case `lost_calls` has an unknown change, and does not name the processes.
`test_no_replay_succeeds_from_files_that_were_saved_while_it_ran_on` shows it.

**Not chosen.**
- Only waiting longer. A host does not know its notice, and one that is killed after 30 s would have lost the files too.
- Waiting until the host is killed. One sandbox under `strace` would keep a machine from ever stopping, as the systemd unit has no time limit.
- Ending only the offending process at the deadline. Its parent would see a kill and go on to write a wrong result, and the state would pass for a whole one. Killing all at once lets no program react.

**Cost.** A host with such a sandbox stops a minute later. If it is killed in that time, callers learn of the loss only when its lease has expired, and the files are up to about 20 s old.
Each copy freezes the sandbox, which interrupts its commands if it takes over a second, or if a traced thread could notice.

**Tests.** `test_stopping_host.py` has an obstacle that passes, and a host that is killed while it waits. `test_a_stopping_host_outlasts_state_that_cannot_be_captured_for_a_while` has the default time,
and `TestAStoppingHostSavesTheFilesOfWhatItCannotCapture` an obstacle that stays.
