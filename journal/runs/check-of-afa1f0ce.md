# Further checks of afa1f0ce, and of the first fixes

Each check was by a model that had not written the code. All ran on one busy machine.

| Ids | Of | Finds | What held |
|---|---|---|---|
| RK | The core of afa1f0ce | 6 | About 10,000 recorded calls under faults and four restores of etcd, against only about 25 of the promises |
| CX | Its Go client, command, E2B and egress | 19 | 2,117 steps of the Go client under 124 faults; 75 layered images |
| OT | Its operator's tools | 15 | Two clusters in one versioned bucket, with 28 drains; three Ceph disks lost in turn |
| BA | Fixes of files, shells and connectors (e42f815f) | 9 | |
| BS | Those of the store's marks (9af8ca8c) | 3, each seen once | It was cut short. SG-1, OP-8, OP-11 and OP-13 were only read. |
| BY | Those of keys (8e6d1b52) | 5 | About 6,000 calls by both SDKs under 42 faults, but for BY-1 |
| BT | Those of threads and stubs (7b4c637b) | 6 | Processes through an upgrade and its undoing |
| BH | Those of hosts (7b4c637b) | 2 | Rule 5, in 12 ways of stopping a host's processes |

**Nobody has tried to break** the fixes of backups, drills, lives, lost replies and health; of LD-1, LD-3, HS-3, HS-6 and GD-16; of keyed input and salvages; of Docker's images, logs and main process, and of E2B;
of RT-1, PS-2, PS-4 and SD-20; nor the mends of the finds above. On 902c4bb, `make model` passed its models and its simulation, and was cut short among the simulation's planted bugs. `make faults-slow` was not run.

## Tests that a check found less strict
| Test | Change | State |
|---|---|---|
| `TestDoctorFromABusyShell` | [It runs alone](../bugs/doctor-beside-a-cluster.md). | The old form is outside CI. |
| Services' check for leaks | It waited. | It now waits only in the test that leaves requests open. |
| `TestAGatewayThatLosesEtcdSendsItsCallsAway` | With no janitor, `/healthz` always fails there. | To mend: register one. |
| `test_odd_states_lose_nothing` | It no longer checks one exit code. | To mend. |
| `TestAReusedGroupIsAsGoodAsNew` | It failed in a stock guest, on unchanged code, and now runs work in the other groups. The cause is inferred: cores keep small charges. | To reproduce. |
| `TestTheChartsContainersForkAndDrain` | The janitor starts before the gateway. | To mend: start both, and then wait. |

`TestRandomMemory/pool`, seed 235148339, ended with 137 once on loaded cores, while signals were still handed over. It passed 66 times since, and is unexplained.

## Leads, not shown
**Saves and salvages**
- A rollback whose trial has no room commits untried, with no warning. `Untried` is not carried into an image, a child or a rollback.
- A `last_saved` snapshot drops `FilesOnly`. After `or_files_only` of a parked sandbox, `save_every` takes its files for saved.
- `succeed` does not retry a conflict, so a renewal just then loses a salvage.
- A failed resume of a lost sandbox leaves it paused, so a call by id alone goes on from the older state.

**Keys**
- A `Drain` that is `NotFound` spends no key. A resume that is `Incompatible` spends none either.
- A trainer of afa1f0ce that renews a lapsed run replaces its successor's `keep`. One that fails during a renewal leaves its run unpaused.
- Go's `Exec` sets no `CheckKey`. Its `Upload` takes any error that wraps `io.EOF` for the end.
- A repeated `Uncapturable` no longer names the process.

**Operators**
- With versions, each save leaves a delete marker in `mark/`. Listing that took ten times as long after 12,000 saves.
- After a restore, expiry and runs remove records before `fsck`.
- `etcd.sh replace` erases a disk before it asks for a quorum. `ceph.sh` fixes the failure domain at the start.
- The units' start limit can leave a role down after five quick exits.
- Beside a janitor whose writes are denied, a restarted host's first saves took 16 s.
- A backstop that has stood still ended its host on waking, once, though the sandboxes were frozen.
- Cold writes in an outage hold up every other large write on their host.

**Clients and programs**
- A request to a public port should resume a paused E2B sandbox, which then expires.
- `WriteArchive` sends directories again at its end, which should undo a later entry of that name.
- Any command that prints a shell's refusal and exits with 125 is taken for one.
- `docker cp` of 5,000 directories takes 5.1 s, where it took 0.8. `docker cp tree/. ID:/` with a `bin/` fails on the image's link.
- `ReadsFlags` takes `inc` and `dec` to set the carry, and does not know `ucomisd`, `bsf` or `popcnt`.
