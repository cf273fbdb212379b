# What is left to try, as of 267fad7f

## Later work that has not passed CI
bd471bb5 is in the history, and 6eb34dc8 takes the tree back from it. To go on, revert the commit that added this section, and then 6eb34dc8. This page then lists what is left there.
It has the stream, the Docker API, the SDK for trainers, services, `save_every`, the chart and the renames. It also has two fixes that this tree lacks:

- **STK-1,** which has now been seen on Debian's 7.3 kernel.
- **Large calls on their way are not bounded** (5217d98b). `test_writes_that_wait_do_not_fill_the_daemon` failed once on this tree, at 523 MiB for its 500, and can again.

Two faults were found there, and are not fixed. This tree probably has both, but neither was tried on it.

- **OF-1.** On an overfull host that is also short of cores, a call can wait five minutes. `TestAnOverfullHostMakesProgress` failed for that in two runs of CI in three, which is why the tree went back. In the last of them an emulated guest also missed a deadline.
- **SLOW-1.** On 40 hosts, one slow disk in Ceph made a pause take 141 s, and all but stopped the resume.

## Built, but not in the tree
These commits are in the history through a merge that changed no file. So cherry-pick them: a merge would bring nothing.

| Commits | What | What it still needs |
|---|---|---|
| The six up to 91f58522 | One stream between gateway and host, and between Python and gateway. Python makes 6,000 calls a second in place of 1,700, and a gateway takes 0.24 ms for each in place of 0.39. `journal/mux.md` is there. | The whole suites, the faults, and 4cffd5c6 beside it. At a load of 300 `TestAnOverfullHostMakesProgress` failed on it, and once `test_e2b_first_command_under_a_hold_is_no_timeout`; neither cause was shown. 0.1 ms probably needs a typed path for `Exec`. |
| 1833622c | [Cloned files](cloned-files.md) on XFS: a first write into 512 MiB takes 24 ms in place of 233. | The copy-up, full-disk and fault tests on XFS, and a capture that skips shared blocks. A salvage needs a cut copy-up to read as the inherited file. |
| The two up to 4a0028c8 | Commands that wait for the disk give way, and CPU time is read only for sandboxes that ran. | Any measurement. |

## Starts
- The restorer is not one table: a small start still has about 28 ptrace stops. [restore-plans.md](restore-plans.md) and [overlapping-waits.md](overlapping-waits.md) have the profiles.
- Not built: the resume bundle, the lean command, the short stop, fewer trips to etcd, and `checkpoint`. Guessing less comes first, as filling ahead is 14% of the daemon's CPU in a pause and a cold resume.
- A first write to a file that anybody has open stops all threads. That is a sixth of the CPU of a browser's fork.
- About one `git status` in five is cold, with and without warm branches. We do not know why.
- `make torture`, the long `make parity` and most of ZDTM have not run on the new restorer.

## The full host
- The rig has not run on the pager's changes. Not begun: kernel memory, finished families, unread files, the warm resume, the idle fork, and loads past capacity.
- Of 4.5 GiB before a pause, bases took 1.58, our processes 0.66 and their other cache 0.47, and the kernel 0.65. With no sandbox, our processes take 0.44.
- The meter takes 7% of the daemon's CPU, and reading cgroups 7%. An idle `up` with one host takes a fifth of a core, which under emulation leaves `make stock` little margin.
- A pause takes 13 core-seconds a GiB, of which the data path is about 4. Teardown and the trial are the suspects. Snapshots and files still pass through scratch.
- `cache/around.go` and `PrefetchWhole` take 4 MiB for a whole pack, though a pause's can have 16.

## Scale
- One upload, commit and witness for a host's wave is not built. Put the witness's raise and the upload's close in the commit, with their guards.
- A million paper sandboxes have not been run. They have no `Exec`, and the rig takes no outside etcd; the questions for many machines need both.
- Witnesses' names do not spread, bulk deletes have not run on Ceph, and each host lists every image every 10 s.

## Failures and clouds
- Not begun: services that outlive a pause, `save_every`, the silent storage node, the OCI image and the Helm chart.
- A host keeps its sandboxes only if it returns before its fence. A killed warden costs 13 s, and nothing is salvaged.
- Python and the CLI give up forks and saves after 90 s of an outage. Behind one load balancer's address, Python waits 60 s for a hung gateway.
- `pause(deadline=)` has no scene in `make promises`, and its order no test.

## Found by reading the last changes
- A rollback's trial counts as a snapshot's, so where other trials have overdrawn the room it too can wait a minute, with a slot that starts need. It should keep the 2 s. A pause waits behind its sandbox's queued snapshot.
- A gateway that has had no fork for 5 s hears of a delay up to 250 ms after its next, which can cost a pause by label a round.
- On kernels as in STK-1, a restore no longer follows a list of robust locks that lies in `PROT_NONE` memory when it chooses pages to pin.
