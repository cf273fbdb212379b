# One way out of the host's queues

## The problem
Five rules could each keep a command waiting: slots, reservations for bounded commands, offloads, replays and growth. Each had its own escape, or none.
The checks of 8c5bf625 found three ways in which an `echo` waited for over three minutes: [beside a slow grower](bugs/slow-grower-stops-siblings.md), [beside endless loops](bugs/endless-loops-starve-others.md)
and [beside calls to sandboxes that were being paused](bugs/blocked-commands-hold-slots.md). The policy's tests were all scripts of single cases, so nothing had looked for a workload that a rule had not foreseen.

## The decision
Every rule is asked in `judgeCommand`, and one escape stands before them all (`policy/way_out.go`). A command is overdue when no sibling that waited before it, for the same reason, has gone ahead for 8 s.
The oldest overdue command goes ahead. The next follows as soon as that one ends, so a row of small commands drains at once, while a wrong guess lets in only one large one.
It replaced the growth rule's own patience while memory is being freed.

| Option | Why not |
|---|---|
| Any command goes ahead after 10 s | A queue that is long but moving would then admit everything, and commands' own timers would fire. That is the bug that [slots](admission-by-cores.md) ended. |
| The oldest goes ahead if nobody has for 10 s | Other families' quick commands keep going ahead, so the escape never opens. And 15 waiting siblings would take 150 s. |
| The same 8 s for every reason | One more command each 8 s piles up without bound on one core, if each computes for longer than that. One more grader interrupts those that run. |

So the time is two minutes where the resource is known to be in use: the holders of slots want all the cores, the command needs a reservation, or the same command has needed memory that is not free.
The escape alone therefore does not keep one family from starving another. The slots do that themselves.

Turns on an overfull host keep their own rule, as it has to count the time for which a turn's holder is hindered.

## The tests
`drawn_test.go` runs the policy against a model of cores and memory, on hosts of 1 to 8 cores and 2 to 8 GiB. It draws slow growers, endless loops, blocked commands and graders.
CI runs eight seeds of each property, and `-draws N` runs more. Seven of the ten failed on 8c5bf625. The other three guard what the fixes could have broken.

## The cost
Fairness lets more slow commands run at once. These are the most that did, in the model, for 16 commands a core in each family, of 1 to 6 s each.

| | 8c5bf625 | Now |
|---|---|---|
| One family, 4 cores | 19; 22 | 16; 18 |
| Eight families, each command the same, 2 cores | 19 | 22 |
| Eight families, each command different, 2 cores | 12 | 23 |
| The same, 8 cores | 26 | 41 |

A first version kept a whole third of the slots for families with no long command, and let any new sandbox take an express slot. The last two rows were then 30 and 46.

## What is left
A quick command that comes in the same second as its siblings' endless loops, all with different texts, cannot be told from them. It waits for its turn in its family.
