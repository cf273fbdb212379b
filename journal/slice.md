# A slice of the fleet on one machine

**The problem.** The last run on 400 hosts took 284 s to pause and 503 s to resume, and a cluster of that size cannot be had for daily work. `make scale` uses paper hosts, so it says nothing of what a real host costs.
A prototype showed that two real hosts of one core, with 836 sandboxes each, are as slow as the fleet's: 74d62f3 paused in 42 s and resumed in 53, against 35 to 44 and 54 to 67 on 40 hosts.

**The choice.** `scripts/slice.py` runs `bench breadth` on such hosts, each in a cgroup of its own, and samples them as each phase begins. The driver gained three flags, which its report notes.
They shorten the ramp and the hold, and add phases in which every sandbox does one thing, so that a call's or a park's cost stands alone.

| The store | What it is for | A slow node |
|---|---|---|
| `--store model` | Daily work. It is in memory, with 12 nodes, three copies, index shards, 3 ms a GET and 15 ms a PUT. | Serves one request at a time, also those that were abandoned. |
| `--store ceph` | To check the model. It is `deploy/ceph.sh` with 12 OSDs and two gateways, on disks in memory. | Its OSD's disk is [capped](host-rig.md#a-disk-like-the-real-one), in reads and in writes. |

Both are behind a front that counts requests and bytes, the janitor's apart. The hosts' own metrics would differ between builds, and miss what a host has abandoned.

**What differs from the prototype.**
- It lifted the cap after 150 s, so that a collapse would end. That made a collapse look like a figure. Now the cap lasts for the phase, and a run that meets `--limit` is `unfinished`.
- The model's queues are still emptied between phases, as hours pass between a pause and its resume. Ceph's drain at full speed then.
- The bar for a store that is slow everywhere is what the bytes need. That is the calm run's `pause_sent_mib`, times three copies, over all the nodes' speed. For a resume it is `resume_read_mib`, once.

**What it leaves out.** There is no TLS and no network, and etcd does not sync. Kernel workers are not bound to a host's core, so their time is missing.
The store's front and Ceph share the other cores with the driver, so give them several.

**First runs.** These only show that it works: a few tasks, on three cores of a busy machine, once each. Every answer was right.

| Store | Hosts; sandboxes on each | Slow nodes | Pause; resume, s | Sent in the pause, KiB a sandbox |
|---|---|---|---|---|
| The model, 12 nodes | 2; 44 | 1 | 2.8; 2.6 | 232 |
| Ceph, 4 OSDs | 1; 70 | 1 | 37; 12 | 943 |

On Ceph the host sent four times as much, which is how SLOW-1 showed on real machines.
