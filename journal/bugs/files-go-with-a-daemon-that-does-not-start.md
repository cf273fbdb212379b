# The files for a salvage went with a daemon that did not start, or with a host that was stopping

**Ids.** UOP-1, UOP-2. **Found by** the check of 9b7acf00's operator's tools.

**How they showed.** After a daemon's crash, `resume(salvaged=True)` was `Invalid` for good if the store refused the host's key for 3 s just then (UOP-2).
So it was after a SIGTERM to a host whose daemon hung or had just crashed, and that host could exit with 0 (UOP-1).

**Cause.** The warden closed its own copies of the files as soon as it had started a daemon, which hands them back only once it has joined. And a warden that had been told to stop started no daemon, or stopped one before it had joined.

**Fix.** The warden keeps the files until a daemon has noted that it has taken them over. Until then it does not pass on a SIGTERM, and while it holds any it starts another daemon, which is drained.
Daemons that never join do not count among the four that may get the same files, as they have not read them.

**Cost.** Such a host stops only once etcd and the store let a daemon join, as one with running sandboxes does. If daemons keep exiting, it gives up after ten times `--wedged-after`, with an error.
A daemon that finds its disk failing lets the warden drop the files, so that the host can still be stopped.

**Test.** `TestASalvageOutlastsDaemonsThatCannotStart`.
