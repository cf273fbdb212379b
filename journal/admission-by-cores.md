# Admitting commands and starts by cores

## Problem
A host that was short only of cores started every command at once. At ten times its capacity, 856 of 1,000 commands with 0.08 s of work ended with 124 under
`timeout 10`, and none raised an error. Forks with `queue=5` waited for up to 47 s, and none was refused.

The host had [slots for commands](seats.md), but used them only once memory was 60% full, and only while the machine's run queue was long.

## Options for commands
1. **Use the old slots whatever the memory.** That is one line. A steady overload was then answered rightly, but a burst of 150 commands on two cores still gave 116 wrong results.
   The limit was infinite until a sample had shown a long run queue, and the whole burst started before that. The run queue is also the whole machine's, so a host that is confined to a few cores never saw one.
2. **A fixed limit, with the old rule for giving up a slot** (3 s, or 0.4 s with no CPU at all). Not built. A command that polls never goes 0.4 s without CPU, so it would block others for 3 s.
   And a command that computes for over 3 s lets another start, so long commands pile up without limit.
3. **One slot for each sandbox.** Not built. It keeps two commands that wait for each other from blocking, but a burst in one sandbox passes it.
4. **Count what each sandbox wants** (kept). The meter of lost time already looks at the threads of every sandbox that has a command, every 50 ms, so nothing more is read from the kernel.
   A sandbox fills as many slots as it wants cores, up to its number of commands. A new command fills one until it has been measured, which stops a burst.

Option 4 removed the policy's use of the run queue, the doubled limit and the dependence on memory. The doubling let a full host run more commands while they waited for pages.
A thread that waits for the host now counts as half, which comes to the same. A wait for the store counts as nothing, so cold sandboxes do not block warm ones.

## Commands that never end
If a command kept its slot for as long as it computed, six endless loops would stop a small host. A command cannot be known to be long before it starts, so whatever lets a quick one
past the loops also lets the next loop in. We keep a third of the slots for recent commands, and a command stops being recent after 3 s times the square of the overload by long ones.

The exponent was chosen on paper. With commands of length L, the pile stops growing when as many end as start. For 32 cores and L = 60 s, that is at 15 commands a core with a linear rule, and at 4.7 with the square.
The cost is that 32 endless loops on two cores take about seven minutes to start, if their callers wait for them. A command that is left to run in the background counts for only 3 s, since servers and deliberate load are started that way.
So long commands that are all started in the background can still pile up. Their results report the time that they lost.

Our first version let one sandbox fill every slot. With 16 loops in one sandbox, another's `echo` queued behind those that had not started, and their wait made the host refuse forks.
So a sandbox that computes nothing gets a slot whenever fewer sandboxes compute than there are slots, and a command that queues behind its own sandbox's is not counted as backlog.

## Starts
A fork that names a `queue` is admitted only if the sandboxes that are already being started, at 100 ms of a core each, would leave it time. That figure is three to four times a start's cost on an idle host,
as the children's first commands share the cores. A fork with no `queue` is never refused for other starts: programs that fork many groups at once would have begun to fail, with nothing gained.

Only a fork's first group is judged so, and it is reserved before the others. Otherwise it could wait for the rest of its own fork, which starts only when all have room.

## Figures
One host on two cores of a busy machine. Each cell is one run, so trust the counts and not the seconds. A command has about 0.06 s of work under `timeout 10`, unless its row says otherwise.

| | 7865d2df | With admission |
|---|---|---|
| 1,000 commands at ten times the capacity: wrong; right a second | 856; 3.5 (on another machine) | 0; 29.6, against 24.8 at 1x and 27.8 at 2x |
| A burst of 150 commands: wrong; seconds | 0; 5.7 | 0; 5.6 |
| A burst of 600 in 50 sandboxes | 547; 15.9 | 0; 21.5 |
| The same in 4 sandboxes | 331; 28.2 | 0; 19.8 |
| The same with `start` | 552; 15.5 | 0; 19.2 |
| 40 commands of 3 s under `timeout 30` | 33; 30.7 | 0; 65.6 |
| 150 times `sleep 3`: seconds | 3.4 | 4.8 |
| 240 forks of 8 with `queue=5`, 60 a second: started; the slowest answer, s | 205; 24.2 | 62; 5.5 |
| The same, all at once | 179; 26.6 | 40; 5.5 |
| 60 groups in 4 s: right; refused; wrong | 0; 0; 34 (on another machine) | 55; 5; 0 |

The cost is in the row of `sleep`: a command counts in full until the meter has looked at it, so a small host starts about 80 sleepers a second.

**The bar that group wait on `weight` be no worse is missed.** [At full size](runs/cost-of-c8c979a7.md), c8c979a7 waited 14.1 to 36.0 s at p50, and 7865d2df waited 5.9 to 9.4 s, in three runs each.
The limit on slots does not appear to be the cause: a7e074f0 waited 9.2 to 19.6 s with it, and 13.9 and 26.5 s without it, where a third run was cut off. Stolen CPU varied widely in those runs.
Later runs found [no such difference](who-gives-way.md#wrong-guesses), and the slots have changed since.

## Wrong guesses
- That the refusal of new groups after a backlog could stay as it was. It lasted for 5 s after the queue had emptied, so a program that ran a burst and then forked was refused by an idle host. It now ends with the queue, unless memory is short.
- That the first end-to-end test showed anything. It used a function that runs eight calls at a time, so the bursts were no bursts, and the barrier of 24 commands hung.

## Left
- New groups are refused only once a command has waited for 4 s. So all that arrives in the first 4 s of an overload is admitted, and those groups then wait for over a minute.
- A command that sleeps first and computes later passes the limit.
