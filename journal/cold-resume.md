# A cold resume, wait by wait

## Problem
The bar is 50 ms at p99, until the first answer, with GETs of 2 ms. It took 87 at p50. A profile of the CPU is flat: nothing has over 5%. So we timed every statement on the path, in all four
processes, beside the store's log. One resume of 119 ms, on four cores of a busy machine, which doubles all but the store's share:

| Ms | |
|---|---|
| 14 | Two reads of etcd, and the claim, with the manifest beside it |
| 17 | The disk: a round of GETs for the top directories, and the overlay |
| 6 | The jail, where a warm one takes 2.5. The rest is lookups. |
| 16 | The restore, where a warm one takes 11. It competes with the filling of its base. |
| 5 | Back to the client, and the command's way there and back |
| 30 | Six GETs in a row: four pages of the heap, a directory and a file |
| 29 | The command: 22 lookups, some 30 faults, and the 14 ms that a warm fork takes too |

The old benchmark resumes one sandbox again and again, and so it has learnt its working set. After a preemption it has run only on a warm host. `Idle/firstcold` times that, and showed two more GETs in a row.
One was for the chunk where Python's objects meet its random heap, which is no bargain and so was not guessed. The other was for a page of its own that lay beside a faulting one, which by our reckoning two answers in five meet.

## Steps
- **The manifest comes with what precedes it,** 128 KiB. For a small save that is its changed directories and nodes. This is the resume bundle with no new object, and nothing for compaction to carry.
- **A pack's file is made while its GET flies.** Making them was 3% of all CPU, on an ext4 that had just deleted many. Elsewhere it will gain less.
- **Lookups are rehearsed.** A working set has the names near the top of the tree, absent ones too, as hints with no ranges, which older builds read as before. Deeper names would fill it with whatever the last commands read.
  The directories are fetched first: a thread that waits behind another's lookup cannot be killed.
- **A restore maps what the base has of the working set,** beside its last stages. A fork's first answer has 10 faults in place of 21. A waking process has no working set, and goes by the pages that it has written.
- **The largest guesses get a chunk more at each end.**
- **Afterwards, a host with nothing else to fetch gets the sandbox's scattered pages,** up to 2 MiB, and the directories beside those that it has read in, up to 512 KiB.
- A capture reads scattered pages on several threads.

## Each step alone
e76c9990 turns one step off in each round, in turn, on one cluster. These are medians of one run, of 25 to 60 rounds each, on four cores of a machine whose load rose to 680.
So they give a direction and little more. **Under about 5% they are noise,** and three runs on an idle machine are still owed.

| Without | First cold resume, ms |
|---|---|
| Nothing | 152 |
| What precedes the manifest | 154 |
| The file made early | 166 |
| The rehearsal | 164 |
| The mapping | 169 |
| The chunk more | 163 |
| What is fetched afterwards | 162 |
| All six | 181 |

Without the mapping a fork took 85.0 ms for 82.4, and a wake 53.6 for 53.3. Without its threads a capture stopped for 29.0 for 27.2.
So the bytes before the manifest, and the mapping in a wake, have shown no gain by themselves. Guessing less, which that commit also has, took 174.

## All together
`BenchmarkIdle`, seed 4117, 40 rounds, three runs in turn. Five clusters ran at once on an idle AMD EPYC of 32 cores, each on 5. The machine was a quarter slower in the third pair.
0ccdb5a1 also has fewer trips to etcd, and the stream between gateway and host.

| Ms, until answered | 6228bacc | 0ccdb5a1 |
|---|---|---|
| First cold resume, p50 | 81, 79, 101 | 70, 70, 81 |
| ... slowest | 105, 109, 120 | 80, 83, 97 |
| Repeated cold resume, p50 | 90, 89, 102 | 73, 76, 88 |
| ... slowest | 122, 122, 119 | 88, 92, 112 |
| Parked, p50 | 36, 37, 45 | 34, 36, 46 |
| Resident, p50 | 13.5, 12.9, 16.9 | 13.9, 15.2, 15.8 |
| Fork 1 | 35, 35, 44 | 34, 35, 43 |
| Fork 16 | 116, 120, 149 | 118, 109, 145 |
| ... CPU of each, in native `bash -c :` | 29.6, 30.4, 29.9 | 27.7, 28.2, 27.2 |
| Snapshot stopped, p50 | 16.4, 15.2, 18.6 | 14.2, 14.3, 17.8 |
| ... acknowledged | 73, 71, 86 | 68, 68, 84 |
| `:` | 6.3, 6.3, 7.7 | 6.0, 6.1, 8.4 |

**Every bar is missed,** and only the cold resume has moved much.

## What lost, or was not built
- **Guessing less.** Filling on a guess is 5% of all CPU in a pause and a resume. We filled only the chunks with pages that the sandbox had changed. The resume returned 7 ms sooner, and had answered
  later: 128 and 119 ms against 115 and 114. The pages are needed anyway, and a fault unpacks them one after another.
- **Locations in the working set,** to fetch all nodes in one round. A node's lead already brings its children, and the one round that is left hides behind the disk and the jail.
- **Commands' results out of the state.** Reading and decoding them takes 0.9 ms.
- **One table for a whole restore.** A stop costs about 0.1 ms, so all 28 are 3 ms of a fork's 47 on that machine. The rest of the restore's 10 is work: two clones, a copy-up, the mappings and the copied pages.
- **A lean command.** Of a `:` of 10.4 ms, the two hops were 3 and bash 5.5, with 1 for its stubs and its `sysinfo`. The table's own work was 0.5, in six places.
- **Answering a reader before the copy is written** would save 0.2 ms a GET. But an eviction could then be overtaken by the write.
- **A shorter stop by reading `smaps` first.** Calls wait at the gate meanwhile, so an idle sandbox gains nothing but a better figure.

Five GETs that nobody can guess, the manifest and one round of nodes are 21 ms with their overhead, and a warm fork is 35. So 50 ms at p99 needs a warm start of about 20.
