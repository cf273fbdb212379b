# Paper hosts: what they need from the host

**Status: not built.** This comes from reading the code at d1596c34. Nothing here was run.

**The problem.** Paper hosts make a host's ledger calls and run nothing, so that one machine can load a real gateway, janitor and etcd with 300,000 sandboxes.
The prototype has its own copy of `Start`, `Pause`, `Resume`, `Destroy` and `TakeSnapshot`, in 260 lines. Group records and commits for each host's wave
change just those calls, so the copy would go on measuring the old design. It already leaves out reservations of storage and the spare uploads.
It was not taken in. Paper hosts should be `host.Run` over a machine that does nothing, and that is more than a small hook.

**What is in the way.** `host.Host` holds its machine as concrete types, and makes most of them itself, in `open`.

| Part | What the host uses | What a paper host needs |
|---|---|---|
| `*sandbox.Runtime` | 15 methods, from 11 files | `Start` and `Class`. The rest say that all is well. |
| `*sandbox.Sandbox`, embedded in `instance` | Over 30 methods | Capture, continue, destroy, sizes and `Exec`. Calls on files may refuse. |
| `*sandbox.Capture` | `Root`, `Needs`, and `Release`, whose function is private | A constructor, and a real root of a few bytes, so that the host's own upload and the collector run. |
| `*governor.Governor` | 24 methods. It reads three cgroups, and takes the concrete runtime and sandboxes. | One that admits everything and reports a steady load. |
| `*lazyfs.Client` | 5 methods. The pulse waits for `Ping`. | One that answers at once. |
| `*warden.Daemon` | The fence, the keeper and cgroups, inherited from the warden by one process | A fence for each host, with no warden. |

Three more things assume one host in a process. Its queues and `Member.Cores` come from `runtime.NumCPU`, so the rig's cores would decide how each host batches.
Its capture memory comes from the process's memory limit. And each host has a cache, a scratch directory, a disk probe and 12 loops, whose cost at 1,000 hosts is unknown.

**The options.**

| | Verdict |
|---|---|
| Take the copy as it is | No: it drifts at the first change that it is meant to measure. |
| Real hosts with empty sandboxes | No: at 2 MiB an idle fork, 300,000 need 600 GiB. |
| Replace packages at build time | No: a second copy of about 80 signatures, outside the usual build. |
| An interface for each part, and a `Machine` that `Run` is given | Works, but the interfaces are as wide as the table above. |
| Move the calls that change records into a package of their own, over a narrow interface | **Proposed.** Group records rewrite that code anyway. |

**The proposed order.**
1. Move the record-keeping of `box.go`, `life.go`, `pause.go`, `save.go`, `witness.go` and `storage.go` behind an interface that can reserve, start, capture, continue, destroy and report load.
   Give it the number of cores and the fence. Change no behaviour, and run the fault tests: the package's invariants live in these files.
2. Write the paper machine under `test/`, with the prototype's driver, which uses only the client.
3. Test that a real host and a paper one make the same transactions and keys for one fork, pause and resume. That keeps them together.
4. Measure again before changing the ledger. The prototype's 47 s, 35 s and 2.6 s leave out work that a real host does, so they are not this rig's baseline.
