# Journal

One file for each key decision, written when it was made: the problem and how we knew, the options with their numbers,
the choice, and the wrong guesses. An entry is not brought up to date when the code moves on; [docs/](../docs) is.
Most early figures come from a machine that was shared and very busy, and say so. The prototypes are in commit e86b9c4.
An *independent* check or review is one by a model that had not written what it checked.

**Start here**
- [The baseline](runs/baseline.md)
- [The runtime: native processes](runtime.md)
- [Engines: Ceph behind plain S3, and etcd](engines.md)
- [How the benchmark knows the right answer, and what it counts](benchmark.md)
- [What is left to try](what-is-left.md)

**Snapshots and storage**
- [The snapshot format](snapshot-format.md)
- [Memory chunk size and shape](chunk-shape.md)
- [Small saves](small-saves.md)
- [Uploading during think time, or only at a pause](think-time-upload.md)
- [Storm control](storm-control.md)
- [Images are applied in memory, layer by layer](image-import.md)

**Disks**
- [The sandbox's disk](disk.md)
- [The host's own disk, and the daemon's memory](host-disk.md)
- [Compacting scratch](scratch-compaction.md)
- [Inode numbers across a fork](inode-numbers.md) (its `xino=off` is overturned by [stubs.md](stubs.md))
- [Device numbers: no general cure](device-numbers.md), overturned by
- [Stubs at the call sites keep files' numbers](stubs.md)
- [What a program can see of a copy-up](copy-up.md); [what real tasks lose against a container](real-tasks.md)
- [What the overlay costs a rollout](overlay-cost.md)
- [Several containers in one sandbox](several-containers.md): a jail for each, and one stop for all
- [Compose files: one parser, in the gateway](compose.md)
- [Large files are cloned](cloned-files.md); [the attempts before that](large-files.md)
- [Idmapping a disk on Linux 6.18](older-kernels.md)

**Processes**
- [An init of 500 bytes, which runs tables of system calls](init-and-spawning.md)
- [Restored memory, and the cure](memory-mapping.md), and
- [Giving back written memory without ending the processes](packed-memory.md), both overturned by
- [The pager](pager.md), and [what it costs](pager-cost.md)
- [A memory limit that counts what is shared or offloaded](memory-limit.md)
- [Descriptors: one shared table, and no kernel state that programs cannot see](descriptors.md)
- [Which hosts can take a snapshot](machine-classes.md)
- [An outside judge: CRIU's ZDTM suite](zdtm.md)
- [Real programs on the running cluster](programs.md)
- [The same tests in a container and in a sandbox](parity.md)
- [Start times: a file mounted over `/proc/PID/stat`](start-times.md)
- [A restored process keeps its resident size](resident-size.md)
- [Pauses that were refused: half-read listings, and debuggers](refused-pauses.md)
- [The trial restore](trial-restore.md), and [each shape is tried once](shapes.md)
- [The parts of a sandbox](parts-of-a-sandbox.md)
- [A Python between its two looks](comparing-python.md) (replaced by [stubs.md](stubs.md))

**Isolation**
- [A ceiling that stalls, on cgroup v1](ceiling.md)
- [Programs see their own limits](shown-limits.md)
- [cgroup v2, and whose fault a kill is](cgroup-v2.md)
- [Hogs give way](hogs.md) (its quota is overturned by the next)
- [Long jobs keep the idle cores](long-jobs.md)
- [Egress through a relay, with no device and no rule on the host](egress.md)
- [A `/dev` on the disk, a tmpfs for older glibc, and ids above 65,535](dev-and-ids.md)
- [An eth0 that leads nowhere](eth0.md)
- [Attack review](runs/attack-review.md)
- [An independent check on sixteen machines, with the pager and rule 9](runs/independent-check-2.md)
- [One host before the pager: every gate](runs/performance-before-the-pager.md)
- [A third independent check: deltas, reused disks and lazy pauses](runs/independent-check-3.md)
- [The pager and the policy at full size: slower](runs/first-full-size-run.md)
- [A full host again: why they were slower](full-host-again.md)
- [A rig for the full host](host-rig.md)
- [A slice of the fleet on one machine](slice.md)
- [An idle sandbox costs nothing](idle-cost.md)
- [Paper hosts: what they need from the host](paper-hosts.md)
- [A second attack review: the pager, the stubs and the network device](runs/attack-review-2.md)
- [A third attack review: builds, ports, reused disks, `/dev` and deltas](runs/attack-review-3.md)

**The protocol**
- [Committing to etcd](commit-protocol.md)
- [Fencing a host](fencing.md)
- [A lease of 30 s](long-lease.md)
- [Recovering a rollout in a new sandbox](recover.md)
- [What a stale copy can still do](stale-copies.md)
- [A failover beside a second fault](second-faults.md)
- [Clocks that jump](clocks.md)
- [Time that commands lose, and whose fault it is](lost-time.md)
- [Rewards that placement decided, and excuses that a sandbox could earn](earned-excuses.md)
- [Interruptions with no fault](standstills.md)
- [A pause at any speed of the store, and a host that stops](slow-pauses.md)
- [A host's three processes, and what a crash of one costs](host-processes.md)
- [The path of a fork, and of a call](fork-path.md)
- [Collection and compaction](collection-and-compaction.md)
- [A backup that checks itself](backup.md)
- [The soak, and what a second review found](runs/soak-and-review.md)
- [What flaky tests were hiding](flaky-tests.md)
- [Riding out etcd](riding-out-etcd.md); [files after a crash](salvage-after-a-crash.md); [a pause with a deadline](pause-with-a-deadline.md); [a gateway that hangs](hung-gateway.md)
- [Periodic saves](periodic-saves.md)
- [A silent storage node](silent-storage-node.md)
- [A slow storage node](slow-storage-node.md)
- [A cloud's limits on requests](request-limits.md)
- [A short notice](short-notice.md)
- [The tail of a fleet's resume](resume-tail.md)

**Speed and scale**
- [The gates on time, one by one](latency.md)
- [How long a snapshot stops a sandbox: a missed gate](stopping.md)
- [Cold starts: a missed gate](cold-start.md)
- [What a start and a call cost](start-cost.md)
- [Starts on a host of one core](starts-on-one-core.md)
- [The Go runtime on a host of one core](go-on-one-core.md)
- [A reserve for the sandboxes that were paused](reserve.md)
- [One policy](policy.md)
- [Growth waits between commands](growth-waits.md)
- [Turns on a host that is short of cores](turns-short-of-cores.md)
- [A full host](full-host.md) (its rules are replaced by [one policy](policy.md))
- [Cold files](cold-files.md)
- [Who runs first on a full host, and when it says no](seats.md) (saying no is replaced by [one policy](policy.md))
- [Admitting commands and starts by cores](admission-by-cores.md)
- [One way out of the host's queues](way-out.md)
- [Gathering scattered pages, and a quicker codec](gathered-chunks.md)
- [Placement and routing with many gateways](placement.md)
- [Placing a storm](storm-placement.md)
- [Pausing and resuming 330,000 sandboxes](preemption.md)
- [Thousands of sandboxes on one kernel](scale-kernel.md)
- [A restore's plan](restore-plans.md); [overlapping waits](overlapping-waits.md); [warm branches](warm-branches.md)
- [A pause in one pass](one-pass-pause.md); [a quick return of pages](quick-return.md); [compressed offloads](compressed-offloads.md)
- [One record for a group](group-records.md)
- [A cold resume, wait by wait](cold-resume.md)
- [Buffers in huge pages](huge-buffers.md)
- [Many calls on one connection](mux.md)
- [The pause and the resume of a full host](preemption-of-a-full-host.md)
- [Keeping a full host short of its hard limit](short-of-the-limit.md), whose ration is replaced by
- [Writing offloads in the background, and a host that does not collapse](write-behind.md)
- [What is left of the pager's cost, and what memory is worth](pager-roofline.md); [what a full host's CPU could be spared](host-cpu.md)
- [Fewer trips to etcd for a host's wave](waves.md)

**Adoption**
- [Docker's Engine API](docker-api.md)
- [Docker's published ports, builds and further options](docker-ports.md)
- [A run's report, and a sandbox as an image](report-and-export.md)
- [Grafts](grafts.md)
- [The image and the chart](kubernetes.md)
- [Services that outlive a pause](services.md)
- [The SDK for a trainer](trainer-sdk.md)
- [Linux 6.12, and testing on a stock distribution](stock-machines.md)
- [Keys that can be operated](keys.md)
- [An E2B layer with no state and no agent](e2b-layer.md)
- [Builds are a client of the public API](image-builds.md)
- [Providers for Harbor and Inspect fork a prepared task](providers.md)
- [Grading is strict by default](strict-grading.md)
- [The command log is part of a sandbox's state](command-log.md)
- [Images by reference](images-by-reference.md); [a cloud's store and etcd](cloud-services.md)
- [The manual, in the field's words](manual.md)

**Wrong answers and losses, by their causes**
- [Stubs at `exec`](stubs-at-exec.md), and [an attempt to hide a copy's `ctime`](hidden-ctimes.md)
- [One meter of lost time](one-meter.md), and [reads from a distant store](distant-store.md)
- [When a time to live may end a sandbox](expiry.md); [saving what fits](salvage.md)
- [As a container](as-a-container.md); [copies](copies.md); [a build's mounts](build-mounts.md); [registries](registries.md)
- [What E2B's protocol cannot carry](e2b-refusals.md); [handles and warnings](handles-and-warnings.md); [no keys in the clear](no-keys-in-the-clear.md)
- [Unread input](unread-input.md); [a stop ends a call](a-stop-ends-a-call.md); [state that the kernel hides](state-the-kernel-hides.md)
- [A cluster's level](cluster-level.md), and [the saves of earlier builds](earlier-saves.md)
- [CI in lanes](ci-lanes.md); [budgets of counts and of shape](budgets.md); [an independent check of these cures](runs/check-of-the-cures.md)
- [One account of lost time, and a bound on it](max-lost.md)
- [Quick calls pass the queue, and slow ones give way](who-gives-way.md); [the tails of a full host](tails-of-a-full-host.md); [a rollout's snapshot and fork](staged-snapshots.md); [a resume fetches own pages](warm-resume.md); [killing a jail patched the kernel](freezer-patching.md)
- [What the fixes since 0.2.0 cost the main job](runs/cost-of-c8c979a7.md)
- [Which known issues are limits, and which are still bugs](limits-or-bugs.md)
- [Programs' own timers](own-timers.md); [a check of the changes after those](runs/check-of-the-growth.md)

**Records**
- [runs/](runs/README.md): measurements, reviews and checks of the promises
- [bugs/](bugs/README.md): one file for each bug
- [Changes in detail, up to 267fad7f](changes-in-detail.md)
