# Killing a jail made the kernel patch its own code

## Problem
In a profile of a pause on the host rig, 4% of the host's own CPU was in `smp_text_poke_batch_finish`, beneath a write to `freezer.state`. A jail is frozen while it is killed, and so is each trial.
On cgroup v1 the freezer is behind a static key. The kernel rewrites its code when the machine's first group is frozen, and again when the last is thawed, and each rewrite interrupts every core and waits for all of them.
By the kernel's source, it holds the freezer's lock meanwhile, which every `fork` in a sandbox takes too. So on a VM, one core that the hypervisor has taken away stops all forks and kills of the host.

## Options
| | |
|---|---|
| Kill without freezing | Not built. A process could see another die, and act on it. |
| **Keep one empty group frozen** | Kept: `cgroup/freezer_on.go`. The key then stays on, and each check for freezing reads a flag of the task's group. |

## Figures
`BenchmarkSignalKill` on a VM of 32 cores, three runs each: 668, 398 and 556 µs before, and 37, 36 and 37 after. In the profile, where 15% of the cores' time was stolen, those writes took 0.65 s of CPU in 5 s.
A full host's pause makes about 1,700 kills. We did not time a pause with this change alone. Cgroup v2 has no such key.
