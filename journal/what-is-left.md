# What is left to try

This page lists only work that is still open. The open bugs are in [docs/known-issues.md](../docs/known-issues.md) and [docs/rare-issues.md](../docs/rare-issues.md).

## First
- **`test/stock` can pass its time limit in CI,** as [one of its tests takes from one minute to over four](flaky-tests.md#two-failures-of-ci-on-3ef53f4).
- **The last bug fixes may have cost speed.** Their group waits were [10 to 21% longer](runs/final-figures.md), but on other machines. Time them in turn with 2b7b2049.
- **Pin level 4** before any stored field is added: run `go test ./test/upgrade -run StoredFields -pin` at the commit that is 0.3.0, and list its keys in etcd ([how](../docs/snapshot-format.md#levels)). CI must then upgrade from that commit too.
- **Commands are interrupted with no fault.** The resume on [400 hosts](runs/fleet-table.md#what-the-table-says) interrupted about 7,600: two thirds as a daemon on a saturated core was late, and the rest for slow reads of the store.
  Fewer starts and first commands at once on a host of one core may cure the first kind. One run of `scripts/host-rig.sh slow 7731` also had [100](write-behind.md), whose reasons were not recorded. It had the changes to sysfs below, and a run without them had none.
- **The long suites.** CI does not run `make promises`, `faults-slow`, `model`, `random`, `torture` or `parity` whole, and most have not run whole since before 0.2.0. [runs/](runs/README.md) says what each check reached.
  The latest `make parity` was cut short, and showed [four unlisted differences](runs/check-of-2b7b2049.md#what-was-mended).

## Built, but not in the tree
These commits are in the history through merges that changed no file. So cherry-pick them: a merge would bring nothing.

| Commits | What | What it still needs |
|---|---|---|
| 81fc0d1b, 65aa4b68, 85476646, 17edb08b, in that order | [A command looks up no file of sysfs](tails-of-a-full-host.md#the-lock-is-that-of-sysfs), which all but removes the queue for the kernel's network lock. | It was not compiled after the last commit. `make budgets`, and three alternating pairs on a calm machine. |
| 16bd7dc9, a7da6561 | A rig for what a dead host costs the other rollouts, and a build to compare it with. | It has never been timed. |
| e76c9990, 516374d8 | Switches that measure each step of a cold resume, and of the pager. | They predate 0.2.0, and may no longer apply. For the first, a run on an idle machine. |

These are also only in the history, but later work has taken their place.

| Commits | What | Replaced by |
|---|---|---|
| 1833622c | Cloned files on XFS | [Clones in the image server](cloned-files.md) |
| 0dcce14d, ea9ee6b6 | Commands that wait for the disk give way, and files in use are dropped later. | [Offloads in the background](write-behind.md) |
| f026657b to 7f1dd700 | Two fixes for SLOW-1 | [New names for late writes](slow-storage-node.md) |
| 56698ba3 to c3357680 | Cheaper polling of idle sandboxes | [Resting sandboxes](idle-cost.md) |
| 746acafb | A restore fills unlinked and shared files side by side. | 5dd6a9c1 |

## The full host
[The table](runs/host-table.md) says where the time goes.
- The host uses about 30 cores at its peak, where the aim is 22, so it cannot absorb stolen ones. [host-cpu.md](host-cpu.md) has what could still be spared. Under heavy stealing, letting small offloads pass the limit on the backlog is [the next thing to try](write-behind.md#what-stands-in-the-way).
- The pause and the resume leave a third of the cores idle while threads wait, and [the cause is unknown](host-cpu.md#idle-cores-in-the-pause-and-the-resume).
- The slowest forks and wakes [wait for jails to be built](tails-of-a-full-host.md#what-stands-in-the-way). Even the median wake there needs fewer handovers between threads to reach 50 ms.
- [cold-resume.md](cold-resume.md) says what each idea for a cold resume could gain. The largest is a restore beside the fork's commit.
- An idle fork takes about 2.4 MiB, where the goal is 2.
- `forkyard bench real` [misses its goal](../docs/performance.md#real-projects) for four of five projects, and the browser's snapshot is a third slower than in 0.2.0, for an unknown cause. Real programs have not run on a full host, and neither has `save_every`.

## The fleet
- A start, a resume and a capture [cost a host of one core too much CPU](starts-on-one-core.md#what-is-left-and-the-roofline). For a resume in 60 s, each sandbox may take about 45 ms, and took 76 on 400 hosts. The later changes to starts have run only on the slice.
- The [reserve](reserve.md#what-it-does-not-help) helps only a host that has itself paused sandboxes. SIGTERM takes a host with 840 sandboxes 43 to 67 s, where the aim is 30.
- A group's wait is one core's time for all 16 rollouts. Spreading a group over several small hosts was not tried.
- The bars for [a slow storage node](slow-storage-node.md#what-stands-in-the-way) are not shown, and every save still waits for one witness. Under load, late packs are probably written again too often.
- No run on 400 hosts has reached its final `fsck`, or had a fault injected.
- The first calls after a resume by label read etcd, and a pause by label lists twice. `deploy/etcd.sh` lacks `--listen-client-http-urls`.
- Hosts' memory had not levelled off at the end of [the long run](runs/long-run.md), which has not been repeated.

## Failures
- What the recoveries after a host's death [cost the other rollouts](recover.md) is unmeasured. The rig is in the table above.
- A machine that is suspended for longer than its lease [loses its sandboxes](long-lease.md#what-is-left), even if nobody has taken them over.
- `forkyard report` [forgets the sandboxes of a host that crashes](report-and-export.md), which are the very ones that it should count as voided.

## Real tasks and trainers
- Sandboxes of several containers share one limit on memory, and have no DNS or separate networks ([compose.md](compose.md#left-to-do)). They have [run only on Linux 7.3](several-containers.md#what-is-left), and `doctor` does not check for `macvlan`.
- Not run: any cloud, real Ray, prime-rl, Terminal-Bench, SWE-agent itself, and `docker load` of an export or of the released image.
- Services take a half-close as a close, and have reached no HTTPS server in a test.
- The chart has run on one node, with cgroup v1, and has no etcd. A mistyped bucket is created, with only a warning in a janitor's log.

## The source, CI and the manual
- `Host` has 194 methods, where the aim is under 150. `Gateway` has 157. The gateway and the host still test a record's fields themselves, as the shared `Decide(record, call)` is not built.
- [CI](ci-lanes.md) takes 27 to 32 minutes, where the aim is 18. Its tests need 15 minutes of all 32 cores, so they must do less work.
- The random test of the API does not reach the reserve, or the fetch that siblings share. In `make promises`, P102 and P103 have no scene.
- docs/ has about 41,000 words, where the aim was 16,000 ([why](manual.md)).
