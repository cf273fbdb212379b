# Growth waits between commands

## The problem
48 admitted sandboxes each filled 160 MiB in one command, on two hosts of 2 GiB. With no fault, 22 to 31 of the commands were `Interrupted`.
Every command was let in until the host was already overfull. Offloads take only sandboxes between calls, so the others were parked halfway, and their timers could tell.

## Options
| | |
|---|---|
| Pledge each command its sandbox's limit | Safe, but the main job's hosts would run six commands at a time. Not built. |
| Learn one figure for the host, as turns do once it is overfull | One task's large commands would hold up every other task's. Not built. |
| **Learn a figure for each family,** which is the sandboxes of one snapshot or image | Taken. |

A command starts only if private memory, what the running ones may still add, and its own figure are below the mark at which busy sandboxes are parked. Idle ones are parked meanwhile.
The figure rises as soon as a running sibling passes it, and falls by an eighth of the difference with each smaller command. Under 32 MiB it counts as nothing, so most families never meet the rule.
A command that has not grown for a second, while it could run, gives its pledge back. If nothing is growing or being freed, the first in the queue goes ahead after a second, as it did before.

A family's first commands have nobody to learn from, and on 32 cores all of them start within milliseconds. So they are taken to add 192 MiB each until one has ended, but six may always run.
On a host of the main job that holds up a group's first commands only if under 3 GiB are free, and only until the first of them ends.

## Results
On four cores of a busy machine, alternately. The build without the rule already made commands wait for offloads, which had brought the count down.

| | Interrupted, of 48 | Seconds |
|---|---|---|
| Without the rule | 12; 4 | 31; 28 |
| With it | 0; 0; 0 | 17; 24; 22 |
| With it, and the client running four commands at a time | 0; 0 | 17; 19 |

One run of 47c61f08, on four cores of a busy machine, took 20 s and interrupted none. Its control was not run.

32 cores were tried only in a simulation of the policy. That found a wrong guess: the second of patience was counted from the last start, and let one too many in just as a wave ended.

## Later changes
A pledge to double now [lapses](bugs/slow-grower-stops-siblings.md), and a family [remembers each large command](bugs/growth-is-forgotten.md) by its text.

## What is left
On many cores, siblings that have had only small commands and then all start a large one at once are still parked halfway. Nothing has shown their growth by then.
