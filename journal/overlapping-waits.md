# Overlapping the waits of a start and a save

## The problem
A snapshot waited for its trial and then for its upload. A resume waited for its witness and then restored. The pool of jails refilled on the cores that the burst which had emptied it still needed.
A batch resume read each manifest first, and `PrefetchWhole` then passed over those packs as partly at hand.

## Each step alone
`BenchmarkIdle` (test/cost), seed 90210, three runs. Six clusters ran at once on a VM of 32 cores, each on 5 of its own, so kernel locks were shared and times are above those of an idle machine.
*Without* is the same commit with that one step turned off, run at the same moment on other cores, except for the batch, where it is f053c213. Medians of 40 to 60, in ms.

| Step | Measure | Without | With | f053c213, on the cores of *with* |
|---|---|---|---|---|
| The trial beside the upload | Snapshot acknowledged | 91, 85, 88 | 67, 62, 62 | 83, 80, 83 |
| The restore beside the witness | Cold resume returns | 45, 44, 44 | 39, 42, 41 | 44, 44, 43 |
| | and has answered | 92, 92, 89 | 87, 90, 85 | 89, 92, 84 |
| Refilling 100 ms later, from a pool of 40 | Fork 16 answered | 132, 131, 124 | 118, 119, 114 | 129, 129, 124 |
| No early manifest in a batch | GETs for each of 32 light sandboxes, with its answer (a mean) | 3.1, 3.1, 3.5 | 0.21, 0.23, 0.23 | |

The witness's gain shows when the resume returns, and is within the noise once it has answered. The pool saves no CPU.

## Choices
- **A trial that has no room uploads nothing.** `BeginSnapshot` returns only once the trial is admitted, since such a snapshot is tried again each second. One that fails later leaves its packs to the collector.
- **A pause's trial is not overlapped.** It must end before the processes are killed, and it is under the host's limit on captures.
- **A restored sandbox waits 200 ms for its witness at most.** Its clocks run by then, and a longer wait would be lost time that nobody reports. So the restore is given up, and done again after the witness.
  A host whose last witness took over 100 ms does not try.
- **The pool waits a fixed time after each take,** and not for a lull, which a busy host never has. Below half it refills at once. Half is what the whole pool was. Disks were left alone, as they are used again.

## Not built
- **Commands' results out of the state.** In a profile of 4 s of pauses and cold resumes, with up to 180 KB of state, decoding it was under 2% of the daemon's CPU. It would take a new format.
  Filling bases on a guess was 14%, and is the better target.
- **A lean command.** The daemon has about a third of a command's CPU. Of that, the notice of the `exec` is 19%, the command's end 10% (most of it reading cgroup files; `tidyLocked` is 3%), and the spawn 5%.
- **The resume bundle.** One traced cold resume made 27 GETs: the manifest, two rounds of 7 and 11 for nodes and the working set, one more, and then 7 in a row during the command.
  A bundle would save the three rounds in the middle, about 10 ms of 90.

## Snapshots that were refused for each other's trials
After these changes `TestGreedyCapturesTogether` failed in CI, and three times of three alone: three to five of its thirteen snapshots were `Refused`. Each trial needed 106 MiB of the 191 that there were,
so they went in turn, and one that had waited 2 s gave up. The uploads beside them probably lengthened that queue. The limit is for sandboxes that are stopped while they wait.
A snapshot's is running, so a trial of one that will fit now waits its turn for up to a minute.
