# Stopping our scope ended the sandboxes' programs, and that was scored

**Ids:** TO-11. An independent tester found it.

**How it showed.** With SIGTERM to every process beneath `up`, a command ended with 143 and servers died. That state was then saved as a good pause.

**Cause.** systemd stops a scope in that way, as at a reboot, and the sandboxes' groups lie beneath the scope that `up` or `host` makes when it is started from a shell. The packaged unit has `KillMode=mixed`.

**Fix.** The scope's signal is SIGCONT, which ends nothing. At a reboot the terminal's hang-up pauses the sandboxes. Otherwise systemd kills everything after five minutes, and that is reported as a loss.

**Test.** `TestStoppingOurScopeSignalsNoProgramToEnd` in `make stock`. Its script, on Linux 6.12 with systemd, showed SIGTERM without the fix.

**Cost.** `systemctl stop` of that scope pauses nothing, and takes five minutes; send SIGTERM to `up` instead.

**Still open.** A unit of the operator's own with the default `KillMode`, or anything else that signals every process, does the same as before. A program's death looks the same whoever sent the signal.
`test_a_signal_to_every_process_of_a_cluster_is_not_scored` in [test_operations.py](../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.

**Attempts to break it.** Nobody independent is recorded as having tried the fix.
