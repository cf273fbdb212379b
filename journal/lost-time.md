# Time that commands lose, and whose fault it is

## Problem
An outside check stopped etcd for 60 s. All 16 timed commands in flight ended as `CommandTimeout` or with exit code 124, which a
trainer scores. The same happened with the store away. Nothing in a reply said that its sandbox had stood still.

The opposite error is as bad. If a model can bring about an excuse, it learns to do so in place of failing a test.

## One account for each command
Whatever holds a sandbox up reports a cause to `sandbox/stall`, for one sandbox or for the whole host (15debac). Each running command has
an account that is charged at every change. We did not keep a log of intervals, as a command can run for hours. An account is
six numbers and a reason, so it travels in a snapshot.

Holds overlap, so causes have an order. `Own` outranks `Host`: a host that is short of memory reports one hold on everybody, and a
second on the sandbox that took the memory, which therefore earns nothing.

**Stopping the sandbox's clocks** would have made `Interrupted` unnecessary for the fence. A time namespace's offsets are fixed once a
process has entered it, so that takes a capture and a restore of every sandbox after each freeze. It would not help with the store,
where only some threads wait. Not built.

## Who was waiting for the store
None of these was timed. We chose by what each gets wrong.

| Option | What it gets wrong |
|---|---|
| Any read that takes over a second | A sandbox that reads with many threads queues behind itself, and earns the excuse. |
| All commands of a host, while a read of the store is silent | A test that needs no data and really fails is not scored. |
| The process named in the stuck FUSE request | Siblings that want the same page send one request. The others wait on a page lock, and would be scored. |
| **A read that has had no byte for a second, and a thread of the sandbox that waits in the kernel throughout** | During a real outage a thread that waits for something else is excused too. |

The last needs nothing from whatever serves the page, so it holds for FUSE and userfaultfd alike. Threads are read from `/proc` only while a
read has been silent for 300 ms, and only in sandboxes with a running command. A stopped lazyfs is found in the same way.
A deadline that falls within that first second waits for the verdict, for two seconds at most.

## A daemon that stands still
It cannot say so while it does. It beats every 50 ms, and a gap of over a second is charged afterwards. On waking, its overdue timers fire in any
order, so the gap is looked for whenever an account is read, and not only by the next beat. It cannot tell whether its sandboxes stood still
too, so it interrupts all of them.

## On the wire
`Interrupted` takes the place of the `Exit` event, and carries it. An `Exit` followed by an error would let a client whose stream is cut between
the two score the command. It also outranks `CommandTimeout`: a timer that fired inside the program may be why it then hung.

E2B's SDKs keep the deadline themselves, and raise a timeout for `unavailable` too. The layer ends such a call with a plain error, a
quarter of a second before its deadline (6fb6f8c).

## What we missed at first
Both were found by reading, after the first commit, and have no test of their own.
- A restored sandbox's clocks run from the start of its restore, which can wait for the store. Accounts were opened only after it.
- A deadline was counted from before the command's process was made, which a frozen sandbox delays.

## A process killed for memory
Any failing command used to become `OutOfMemory` if any process of its sandbox had been killed meanwhile. The kernel's count does not say
which process died. So we go by the exit code: 137, which a shell also passes on for its child, is `OutOfMemory`; any other stands, with
`oom_kills` beside it. A `make` whose compiler is killed now exits with 2. A command that is killed by `kill -9` while another process dies at the limit is misnamed.

## Checks
`TestOutagesAreNotScored` runs 20 commands through four faults on etcd and Ceph. In its first run 14 were interrupted, all with the right result or
`timeout`'s 124, and those that needed no data were scored. Seven offenders earned nothing.
