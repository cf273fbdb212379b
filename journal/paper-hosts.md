# Paper hosts

**The problem.** One machine should be able to load a real gateway, janitor and etcd with 300,000 sandboxes. A prototype did that with its own copy of `Start`, `Pause`,
`Resume`, `Destroy` and `TakeSnapshot`, in 260 lines. Group records change just those calls, so the copy would have gone on measuring the old design.

**The options.** Only the last was built.

| | Verdict |
|---|---|
| Take the copy as it is | No: it drifts at the first change that it is meant to measure. |
| Real hosts with empty sandboxes | No: at 2 MiB an idle fork, 300,000 need 600 GiB. |
| Replace packages at build time | No: a second copy of about 80 signatures, outside the usual build. |
| Move the calls that change records into a package of their own | First proposed, for its narrow interface. Dropped: saves, starts and terms were all being rewritten in those files. |
| An interface for each part, and a `Machine` that the host is given | **Built** (`host/machine.go`, `test/scale`). The interfaces are wide, but no call changed, and a missing method fails the build. |

A paper host is all of package `host`, with its loops, uploads, witnesses and cache. Its sandboxes save a real manifest of a few bytes. A command gets 1 KiB that names its sandbox and its script.
After a pause and a resume the driver lists everything, and checks each sandbox's state, generation and digest.

**The wrong guess** was that such hosts would cost nothing. With 300,000 sandboxes and no calls, 400 of them take 1.0 core, and etcd 0.6 for their renewals and reads.
A fifth of their part is the probe of the disk, and nearly as much is walking all boxes for the load and the reservation. In a pause they take more CPU than etcd does.
On real machines that is spread over 400, so **this rig's seconds overstate the control plane's;** etcd's and the gateway's CPU are the better measure.
The baseline is in [group records](group-records.md). [A million on 1,000 hosts](runs/three-members.md) needs several machines to say much.
