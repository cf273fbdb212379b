# Runs

Measurements, reviews and checks, each of the commit that it names. The raw figures are in [reports](reports).

- [Second attack review: changed tests, the pager, stubs, eth0 and tokens](attack-review-2.md)
- [Third attack review: builds, ports, reused disks, `/dev` and deltas](attack-review-3.md)
- [Attack review](attack-review.md)
- [The baseline](baseline.md)
- [Real projects beside a container](bench-real.md)
- [Every gate, beside 4cffd5c6, the baseline and runc](every-gate.md)
- [What fixes cost](what-fixes-cost.md)
- [Independent checks of 9b7acf00, and of the fixes after it](check-of-9b7acf00.md)
- [What the fixes since 0.3.0 cost the main job](cost-of-5d4a079e.md)
- [The runs of `breadth`, on 8 to 400 hosts](breadth-runs.md)
- [An independent check of 0fe06602, with the long suites](check-of-0fe06602.md)
- [An independent check of the cures](check-of-the-cures.md)
- [An independent check of /proc's text, alarms, group records and the rest](check-of-the-growth.md)
- [The check of Docker's API, services, the trainer's SDK and the stream](check-of-the-third-growth.md)
- [The pager and the policy at full size: slower](first-full-size-run.md)
- [Forty real hosts, with a slow disk and a silent node](forty-hosts.md)
- [Where the fleet's time goes](fleet-table.md)
- [Eight hosts on real machines](eight-hosts.md)
- [Where a full host's time goes](host-table.md)
- [One host's figures for the release after 0.2.0](final-figures.md)
- [An independent check after the pager and the policy were rewritten](independent-check-2.md)
- [A third independent check: deltas, reused disks and lazy pauses](independent-check-3.md)
- [A small main job for two hours](long-run.md)
- [Runs of the main job, before and during the speed work](main-job-runs.md)
- [Runs beside offenders](neighbour-runs.md)
- [One host before the pager](performance-before-the-pager.md)
- [Runs of the checks](promise-runs.md)
- [What broke each promise at 20b9ba7](promises-at-20b9ba7.md)
- [The soak, and what a second review found](soak-and-review.md)
- [A million sandboxes on three etcd members](three-members.md)
- [The fixes since afa1f0ce, under the main job](cost-of-0.2.0.md)
- [The fixes since 0.2.0, under the main job at full size: slower](cost-of-c8c979a7.md)
- [Further checks of afa1f0ce, and of the first fixes](check-of-afa1f0ce.md)
- [Checks of 81adfa8a](check-of-81adfa8a.md)
- [Checks of 3375b683, and of the fixes that followed](check-of-3375b683.md)
- [Checks of fa0a53cc, of the fixes that followed, and of the final code](check-of-fa0a53cc.md)
- [A check of e987220d: lost time, admission, tickets and backups](check-of-e987220d.md)
- [A check of 2c40d0ad: clones, recovery, holds and shapes](check-of-2c40d0ad.md)
- [A check of 17b9944e: several containers, replays, the pager and vectors](check-of-17b9944e.md)
- [A check of 2b7b2049: partitions, both leases and the reserve](check-of-2b7b2049.md)
- [A check of 2713ecba: execs, wakes, sleepers and replayed reads](check-of-2713ecba.md)
- [Figures and checks of earlier builds, from the manual](earlier-builds.md)
