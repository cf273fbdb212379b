# A short notice

**Problem.** A heavy preemption is 3.7 TiB, so no store saves it within a notice of 30 s. Usually only the trainer is preempted, and the hosts stay. But a pause ended with its caller:
the gateway stopped its calls to the hosts, and whatever was not saved by then ran on until its time to live ended.

**Choice.** `Hold` lists the sandboxes as a pause does, and hands them to their hosts, which answer at once and then pause them with a hold (`host/hold.go`).
It waits for no capture and no store, and writes to etcd only for sandboxes that are paused already. `Pause` of the same sandboxes follows the saves, and still returns only when all are acknowledged.

| Option | Why not |
|---|---|
| Write the hold into every record first | It doubles a preemption's writes to etcd. It also gains nothing: a host that forgets the hold has died, so its sandboxes are lost, and only a resume starts those. |
| Let the gateway finish the pause | A gateway keeps nothing, and may be preempted with the trainer. |
| Refuse calls from the moment of the hold | Running commands would go on while their input and their clients' next calls were held up, and nothing would count that as lost time. |
| Freeze the sandboxes at once | It would save cores for the captures. But a frozen sandbox must be thawed to be captured, and its outside connections would time out. It was not built. |

So a sandbox runs and answers until its turn, as it does during any pause.

**Where it meets other features.**
- A resume calls the hold off, and writes the hold's key into the record, so that a late try does nothing.
- A drain, an expiry or a stopping host may pause the sandbox first. That commit then carries the hold.
- A rollback replaces the running instance. Our first version kept the hold there, and lost it. It is now in the box.
- A pause that follows would queue behind all the hold's groups, and report nothing until the end. So it waits for each sandbox's end, and takes no turn. It reports 128 sandboxes of a host at a time.

**Whole groups first.** A pause with a deadline ordered sandboxes by size, and the gateway and the host cut their lists at 128 and 32. Each of the three split families, and a trainer can use only whole groups.
They now keep a family together, and order families by their mean size. What that gains was not measured. The gateway still sends a host only 512 sandboxes at a time, so the order holds within those.
