# Stopping our scope ended the sandboxes' programs, and that was scored

**Ids:** TO-11. An independent check found it.

**How it showed.** With SIGTERM to every process beneath `up`, a command ended with 143 and servers died. That state was then saved as a good pause.

**Cause.** systemd stops a scope in that way, as at a reboot, and the sandboxes' groups lie beneath the scope that `up` or `host` makes when it is started from a shell. The packaged unit has `KillMode=mixed`.

**Fix.** The scope's signal is SIGCONT, which ends nothing. At a reboot the terminal's hang-up pauses the sandboxes. Otherwise systemd kills everything after five minutes, and that is reported as a loss.

**Test.** `TestStoppingOurScopeSignalsNoProgramToEnd` in `make stock`. Its script, on Linux 6.12 with systemd, showed SIGTERM without the fix.

**Cost.** `systemctl stop` of that scope pauses nothing, and takes five minutes; send SIGTERM to `up` instead.

**Any other sender.** A unit with the default `KillMode` still signals every process, and a program's death looks the same whoever sent the signal. But init gets it too. It now blocks `SIGTERM`, and exits if one comes with no pid,
which only a sender outside has. The sandbox is then `SandboxLost`, goes back to its last save, and is not scored. A program can fill the queue of signals so that one of its own loses its details and has no pid either; that one has user 0, where the host's users are not mapped.
`TestSandbox/SIGTERMFromOutsideIsALoss` tries that, and `test_a_signal_to_every_process_of_a_cluster_is_not_scored` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py), which had failed, passes.
A sender that signals the programs well before init, or never init, is not told from a program. systemd goes through a group's processes in one pass.

**Attempts to break it.** Nobody independent is recorded as having tried the fix.
