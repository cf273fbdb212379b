# Periodic saves

**Problem.** When a host dies, its rollouts go back to their forks, as nothing saves a running sandbox unless its caller does.

## Design
`save_every` is a snapshot's capture, trial and upload, committed as the sandbox's saved state under no name. The last one's packs are then garbage.

- **Between calls,** so that the state has whole commands, and its log says which. A call that begins at that very moment can be in it. A wait for a [service](services.md) counts too, as an agent inside makes its whole rollout in one call. So does a stream that [only follows output](bugs/no-saves-while-following.md).
- **Changed** means that there has been a call, that the last capture found a thread busy, or a timer that is now due, or that there was a connection. CPU time would not do: a capture itself uses some, and a job can write a file in a millisecond.
- **Idle priority.** Goroutines have none. So a save waits while the host is busy, and its capture gives way to a call. After another period it does neither, or a full host would save nothing.
  It always gives way to a pause, a snapshot or a destroy. One is under way for each four cores, and one more.

## Cost
`scripts/save_every_cost.py 15 16` against `0 16`, alternately, on 32 idle cores with a directory store: 256 rollouts of about 40 s on one host.

| | Never | Every 15 s |
|---|---|---|
| Group wait, s | 1.88, 1.64, 1.65 | 3.00, 1.74, 1.72 |
| Core-seconds | 473, 405, 417 | 605, 504, 512 |
| Saves that callers saw | 0 | 250, 251, 251 |

Other tenants took 120 s of CPU from the run of 3.00. The medians differ by 5.8%, and the bar for a default was 3%, so **it is off.** A save takes about 0.4 core-seconds.
A longer period should cost less, but was not measured. A default would also change where a loss returns to, under trainers that replay from the fork.

That is one save a rollout, where the period asks for two or three. Probably this host, with a third of its cores in use, already counts as busy, so that each save waits until it is overdue.
