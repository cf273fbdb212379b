# One meter of lost time

**Ids.** KN-8, BEND-1, BZ-2, CHK-1, RS-3 (a slow disk), BC-7, CI-1, and the scoring in UC-7, UC-9 and HO-7.

## The problem
Each server reported its own silence, and a sandbox was looked at only then. So whatever was not a silence of 0.3 s was scored: short stops of lazyfs, a slow disk, a store that neighbours
filled, a lock that a stranger held. Each fix added a threshold, and "is the store away?" had five answers. Two causes had no id, as they were by design:
a healthy store at 30 ms a request made a cold `import pandas` take 7 s in place of 0.5, and a grader with `cpus=2` got 3.5 s of CPU in 30 beside busy neighbours.

## The design
- `sandbox/look.go` reads, about every 50 ms, what each thread that has run is waiting for (`schedstat`, `status`, `wchan`). A sandbox that has used no CPU costs one read.
  One with no command is looked at once a second, unless it or the store has trouble.
- `sandbox/health` has one tick and one `Status` for the fence, lazyfs, the store and the disk. It is beneath `sandbox`, and not `host`, as the meter needs it and imports point downwards.
- `stall.Judge` is a pure function of the two. `stall/thresholds.go` has every number. Tests set the clock with `testing/synctest`.

| A thread waits, and the part is | Our deadline | `Interrupted` |
|---|---|---|
| healthy | stops | no |
| slow | stops | if the command is over a second behind, and a timer of its own falls due |
| out | stops | after a second |

## Options
**Threads alone.** The prototype asked no server: waits of over 100 ms were late, and a second of them, less the sandbox's bytes at 16 MiB/s, interrupted. It was not built into the product, for three reasons that were found by reading.
1. A sandbox can keep a thread in an uninterruptible wait for ever, behind a pipe that another of its threads has locked in `splice`. That would earn the excuse.
2. A machine that is short of cores makes every wait late.
3. `TestSlowingTheStoreEarnsNoExcuse` has waits of seconds at 5 MB/s, which must be scored, and `TestOutagesAreNotScored` has waits that must not be. Threads look the same in both. Only the store's queue tells them apart.

So `cache/silence.go` stays, and so does `process/timer_watch.go`: without it every wait for a slow store would interrupt, though most programs have no timer to be harmed.

**How long was a wait?** The prototype looked again after 10 ms. That misses a third of waits of 30 ms, which would be 2.3 s of pandas's 7. Instead a thread that waits at a look is charged the time since the last, which is right on average as
looks come at random. Each time that it was woken takes 0.1 ms off, or 5 ms if the store was idle. So a flood of lookups is charged nothing.

**Whose bytes?** Neither lazyfs nor the kernel knows which sandbox a read of the store is for. Each gets the host's bytes in proportion to its waiting threads. One that is alone so owns them all, also those of `posix_fadvise`.

**Is lazyfs silent, or are we?** The old question went through two goroutines of ours (CI-1). Now one thread asks through the kernel, and counts as waiting only while `wchan` says so. If a thread of lazyfs is runnable, it is slow and not
silent, for up to 5 s. That let the threshold fall from 0.3 s to 0.1 (KN-8), and the tests lost their excuse for a silent lazyfs.

**Cores.** A sandbox wants what it used and what its threads waited for, up to its `cpus`, and loses the part that it did not get. A wait for cores that it had itself does not count.
So the stop never gives it more CPU than `cpus` times its timeout. Counting runnable threads at each look was rejected on paper: a thread that runs a tenth of the time would seem to lose 8% on an idle host.

**Frameworks' own clocks** cannot stop, so their timeout is excused after a second of lost time. With `cpu` and loading counted, no long command on a busy host would ever time out. Those count only from a tenth of the time on.

## Wrong guesses
- HO-7 was to end through the limit on how long loading stops a deadline. The meter saw 10.2 s of 15.8 as lost, and the rest used up the timeout long before that limit. So dropping copies sets a command back by itself, and our deadline then counts as a timer.
- A test pinned four threads to one core, and they got 3.99 s of CPU in a timeout of 2. A sandbox's processors are not the host's: it had been given two.

## Results
`bench weight`, 47 tasks, Ceph in RAM with 30 ms added to each request, 32 cores; one run. Verdicts were on, and every reading was logged, which shows all that a run without them would.

| For each of 4,847 starts, over its life | p50 | p90 | p99 | Most |
|---|---|---|---|---|
| Waited for data or the disk, ms | 71 | 2,950 | 10,833 | 31,984 |
| Waited for cores, ms | 14 | 981 | 3,459 | 6,041 |
| Behind, ms (1,000 would count) | 0 | 0 | 41 | 58 |

There was no outage and no `Interrupted`, and 916 rollouts were right. With 900 sandboxes the meter's loop was busy for about a tenth of the time. In the worst 10 s it was busy throughout, and made 105 rounds of 200.
That is wall time on a saturated host. Its CPU time, and what it adds to the group wait, were not measured.

The marked tests of CHK-1, KN-8, RS-3's slow disk, BC-7 and the conversion of UC-9 pass, at a load of about 150 on 32 cores. `TestTheRule` has 28 cases on a set clock, and `test_sharing.py` the two causes with no id.

## The main job on the merged code
`scripts/performance.sh check DELAY weight 47 SEED`, on 32 cores with Ceph in memory, one run each, in two VMs. Every run had 916 correct rollouts and no wrong answer.
3dfa6173 and a0294e41 differ only in tests and documents.

| VM | 1 | 1 | 2 | 2 | 2 |
|---|---|---|---|---|---|
| Commit | 3dfa6173 | 3dfa6173 | 4cffd5c6 | a0294e41 | a0294e41 |
| Added to the store, ms | 30 | 0 | 0 | 30 | 30 |
| Seed | 2812323828 | 718379359 | 718379359 | 2812323828 | 1461401428 |
| **`Interrupted`** | **848** | 0 | 0 | **2** | 0 |
| Group wait p50; p99, s | 39.5; 48.8 | 12.8; 22.7 | 11.1; 17.0 | 16.8; 27.1 | 12.4; 21.6 |
| Pause all; resume all, s | 37.9; 37.0 | 26.4; 12.4 | 27.0; 11.3 | 30.8; 27.9 | 25.4; 25.7 |
| Correct rollouts per core-hour | 779 | 970 | 991 | 907 | 927 |
| The VM's wait for its host's CPUs, s | 1,286 | 15 | 85 | 18 | 22 |

In the first run other tenants took the cores, and the four interruptions that the report quotes are of a host that could not reach etcd. That does not show a healthy cluster.
The fourth does, and is **CHK-23**: two commands lost 7 and 14 s, "as the store was slow, and a timer of its own fell due before it had caught up". Ceph shares the saturated cores,
so the store may have been slow in fact; its readings were not logged. Either way, the main job is meant to raise none.

The one pair without a delay, from different VMs, puts the slowest group at 22.7 s against 17.0, and the rollouts 2% lower. That is too little to give a cost for the stubs and the meter, or to rule one out.

## What is left
The first two, and CHK-23, have [their own entry](own-timers.md), which came later.

- A program's own timer is scored if it fires for a healthy store or for neighbours' cores. Interrupting for those would spoil rollouts on every busy host, and any sandbox could earn it.
- A check earned `Interrupted` from a healthy store at 30 ms, with endless random reads of an inherited file of 400 MiB beside a cache of 256. With a larger cache it timed out. And `reader & sleep 9` passed a timeout of 3 s.
  A command that asks a cold server looks just the same, so waits are not kept apart by session. Scoring the timeout at the limit would end the first, and would score a large cold read instead. Neither is changed.
  Loops of `fsync`, direct writes, lookups, `exec` and dropped caches earned nothing, nor did a locked pipe.
- On a disk below the least speed, as a spinning one is, a sandbox's own writes count as lost in part.
- An alarm with no handler that kills a child is found through `PIDFD_INFO_EXIT`, which needs Linux 6.15.
