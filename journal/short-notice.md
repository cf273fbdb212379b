# A short notice

**Problem.** A heavy preemption is 3.7 TiB, so no store saves it within a notice of 30 s. Usually only the trainer is preempted, and the hosts stay. But a pause ended with its caller:
the gateway stopped its calls to the hosts, and whatever was not saved by then ran on until its time to live ended.

**Choice.** `Hold` lists the sandboxes as a pause does, and hands them to their hosts, which answer at once and then pause them with a hold (`host/hold.go`).
It waits for no capture and no store. It writes [one order](#recording-a-hold) to etcd, and the records of the sandboxes that are paused already. `Pause` of the same sandboxes follows the saves, and still returns only when all are acknowledged.

| Option | Why not |
|---|---|
| Write the hold into every record first | It doubles a preemption's writes to etcd. We also thought that it gained nothing, as a host that forgets the hold has died. That was wrong: see below. |
| Let the gateway finish the pause | A gateway keeps nothing, and may be preempted with the trainer. |
| Refuse calls from the moment of the hold | Running commands would go on while their input and their clients' next calls were held up, and nothing would count that as lost time. |
| Freeze the sandboxes at once | It would save cores for the captures. But a frozen sandbox must be thawed to be captured, and its outside connections would time out. It was not built. |

So a sandbox runs and answers until its turn, as it does during any pause.

**Where it meets other features.**
- A resume calls the hold off, and writes the hold's key into the record, so that a late try does nothing.
- A drain, an expiry or a stopping host may pause the sandbox first. That commit then carries the hold.
- A rollback replaces the running instance. Our first version kept the hold there, and lost it. It is now in the box.
- A pause that follows would queue behind all the hold's groups, and report nothing until the end. So it waits for each sandbox's end, and takes no turn. It reports 128 sandboxes of a host at a time.

## Recording a hold
**Problem.** In 0.3.0 a hold existed only in its hosts' memory. So the end of a run destroyed held sandboxes, `recover` took them out of the hold, and a sandbox that was lost or could not be captured expired
([the bugs](bugs/hold-only-in-memory.md)).

| Option | Verdict |
|---|---|
| Ask the hosts | It needs no new format, so it is what levels 3 and 4 do. But a recovery is for a host that does not answer, and a dead host remembers nothing. |
| A flag in each record | It is the simplest, as every compare-and-swap would see it. But it is a write for each sandbox inside the notice: rewriting 300,000 paused records takes 8.5 s, and etcd's quota is tightest then (RK-4). It was not built. |
| One key for the label, and the hold's key in each record that is resumed | A record forgets keys after 15 minutes, and a heavy pause takes hours. The hold would then catch a resumed sandbox again. |
| One key for the label, and a revision in each record that is resumed | Every resume would need a fresh revision, and every record would grow. |
| **Orders: one key for a hold, and one for a resume that ends it. A resume ends the holds before it.** | Built (`ledger/holds.go`). |

An order by label is written in the transaction that closes the call's selection. So a late try cannot write it again, it names exactly the sandboxes that the call does, and none that is made later.
A call by id has an order for each id. A resume writes one only while there are holds. One by label also writes one for each held sandbox that is not paused, [as labels can change](bugs/holds-and-new-labels.md).

**Removing them.** A janitor looks every 10 s, or less often if that takes long. A resume's order must outlast every earlier hold by label, and one lost sandbox can keep a hold up for good. So after six looks a hold
with at most 1,000 running sandboxes left is replaced by an order for each. The janitor also gives the hold to the hosts again, as an order by id is written before they hear of it.

**Cost.** A hold by label takes no further transaction. A hold by id takes one for each 128 ids. A resume by label takes one more read, and so does a resume by id unless its sandboxes were paused without a hold.
A recovery takes two more reads. Leaving a run reads its records twice.

**A lapsed run** needs no order, as its own record says so, and it covers sandboxes that a worker makes later too.

## Whole groups first
A pause with a deadline ordered sandboxes by size, and the gateway and the host cut their lists at 128 and 32. Each of the three split families, and a trainer can use only whole groups.
They now keep a family together, and order families by their mean size. What that gains was not measured. The gateway still sends a host only 512 sandboxes at a time, so the order holds within those.
