# Forty real hosts, with a slow disk and a silent node

**The question.** Do the pause and the resume hold on Ceph with one slow disk and one silent node, and do the promises, on real machines?
At 400 hosts one slow disk made a pause take [264 s](../preemption.md). What we built against that has met only simulated disks.
One machine cannot say: its OSDs share a disk, and its hosts a kernel.

**The cluster** is `deploy/fleet/40-hosts`, of 80 cores: the gate on a cut needs 40 hosts. Before it, `deploy/fleet/4-hosts` runs for a few minutes,
to show that the bundle starts on machines that have no registry.

## The rehearsal
Nine machines were up 43 s after the bundle had arrived. We ran `breadth --tasks 40 --samples 50 --allow-interrupted`. Halfway through the hold one storage machine of five was cut off, and another's disk capped at 4 MiB/s.
All 9,735 answers were right, 38 were interrupted, and no rollout failed. The pause of 774 sandboxes took 61 s, at that disk's pace: three packs in four had a copy there. The resume took 30 s.
