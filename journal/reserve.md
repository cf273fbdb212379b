# A reserve for the sandboxes that were paused

## The problem
A jail and an upper layer take about 9 of the 50 ms of CPU that a resume needs on one core, and the same of a cold fork. A host of one core keeps 16 of each ready, so a mass resume or a storm builds nearly all of them while its core is the limit.
Just before that, the host has thrown hundreds of disks away, and has then had nothing to do.

## Options
| | |
|---|---|
| A larger pool that is filled between bursts | Tried before ([starts-on-one-core.md](starts-on-one-core.md)). It was filled during the storm, and had only 96. |
| Fill free memory with jails whenever the host is idle | Not built. Every laptop and test would keep a thousand jails and loop devices. |
| Use a closed jail again | Not built. Its network namespace has counters that cannot be reset ([start-cost.md](start-cost.md)). |
| **Expect the sandboxes that were paused here** | Kept: `sandbox/reserve.go`. |

## How it works
A host counts the sandboxes that it has paused and not resumed, as far as they would bring it back to the most that it has had. The first 64 are left to the pools. It keeps that many emptied disks in place of unmounting them, which removes work.
It also builds that many jails, but only while all its sandboxes rest. That moves work to a time when the core is free, and removes none. Any start may take from the reserve.

It is built only while sandboxes have less than a quarter of the host's memory and threads, and is given up once they have half, or an hour after the last pause.

*Our wrong guess* was that the count alone would do. The test of costs pauses sandboxes, destroys them and forks others, and found the host building jails for the destroyed ones beside the new.

## What it gains
On the slice, in [three rounds](starts-on-one-core.md#the-bars-on-an-idle-machine), a cold fork took 49.7, 45.9 and 32.4 ms of CPU with no reserve, and 31.1, 32.5 and 26.8 with one and 15 idle seconds.
A resume took 52.8, 49.1 and 40.7, against 52.2, 43.7 and 34.2. With no idle time only the disks are ready, and a resume's gain was within the noise.

## What it does not help
A host that has paused nothing has no reserve, so a job that comes back on new machines gains nothing. A disk that has held over 2 MiB is not used again, and is then made in the idle time like a jail.
