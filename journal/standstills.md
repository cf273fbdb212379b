# Interruptions with no fault

**Problem.** The [run on 200 hosts](runs/fleet-table.md) injected no fault, and 10,830 commands were interrupted. About 5,700 said that the host had stood still, and 5,000 that the store had not answered.

## A daemon that was late, and not stopped
A daemon beats every 50 ms, and a gap of over 0.3 s counted as a standstill. We ran Go's flight recorder on [eight hosts](runs/eight-hosts.md), and had it write a trace after a long gap.
In a gap of 1.3 s the daemon had never stopped. The beat's goroutine was runnable for 0.6 to 1.3 s, while others ran.

A host of one core gets one thread for Go code. That thread shares the core with the daemon's threads in system calls, with the sandboxes and with the hypervisor, and it lost the core for 80 to 200 ms at a time.
A goroutine that is preempted goes to the global queue, which Go looks at once in 61 turns. A collection was under way too.

| Change | What it gains |
|---|---|
| **Three threads for Go code, however few the cores** | On two machines, the four hosts with three threads had 2, 2, 4 and 8 gaps of over 0.4 s. Their four neighbours with one had 6, 11, 23 and 24. |
| Timers keep watch while a beat is overdue (e2837994). The goroutine of a timer that has just fired runs next, so it shows that the process runs. A beat up to 5 s late is then charged as a wait for cores, and is no fault. | Taken out. What it gained by itself was not measured. |
| A thread outside Go's scheduler | Not built. It would also beat while all Go code is stuck, and programs that wait for the daemon would lose that time unreported. |
| A longer threshold | Not built. It would hide short stops that add up. |

**Why the timers went.** Page faults and each `exec` wait for the daemon's goroutines, which are as late as the beat. So `timeout 2 program` could exit with 124 and be scored, where it used to be `Interrupted`.
A wrong reward is worse than a needless interruption, so the lateness itself has to go.
It did not go, and [timers came back](bugs/a-busy-daemon-is-called-suspended.md) with a rule for that case.

## Slow packs that nobody was reading
The store counts as silent when one read has waited twice as long as those that are being answered. A saturated Ceph always has such a read, since its disks' queues differ.
In the resume, most reads were of whole packs for batches that had not started. Yet any command on the host that waited for the daemon meanwhile was blamed on the store.

Now a pack that is fetched ahead counts only once a reader has looked for a chunk in it. It still counts towards a host being cut off from the store.

**A wrong guess.** 1,800 of these came during grading, when hosts hardly read the store, and we looked for a cause there. All that we looked at said that a background job may have been harmed.
They were marks from the resume, which a sandbox keeps until a command that began after the fault has reported it.

**What remains.** On [400 hosts](runs/fleet-table.md), with three threads and without the timers, 5,114 commands were still interrupted for a standstill and 2,516 for the store, nearly all because of the resume.
On 40 hosts with the timers, a resume interrupted none, but that store was also less loaded. A hypervisor or another program that takes the core away for over a second causes a real standstill, which is still reported. On our test machines [their own agent did that](runs/eight-hosts.md#what-they-showed).
