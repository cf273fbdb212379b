# The check of Docker's API, services, the trainer's SDK and the stream

**Result.** No run or trial found a wrong byte or a lost save. The trials found faults that were scored, a secret in error texts, and hangs.
All of it ran on three cores of a busy machine unless it says otherwise. The rig asks for seven.

## `make promises`
| Seed | Commit | Scenes | Seconds | Faults | Calls | Plants caught, of 26 | Broken |
|---|---|---|---|---|---|---|---|
| 812724 | 038baaa8 | 2, with `-programs`; **stopped** in the second | 661 | 0 | 6,704 | 20 | P56; P70 and P92 (KN-12) |
| 235437 | f3661d9b | 13 | 650 | 84 | 4,802 | 24 | P22 (CHK-7), P31, P52 |
| 598489 | edee45ec | 17, on eight cores: faults of hosts, gateways and etcd, and the four of `trainer.go` | 650 | 87 | 15,889 | 24 | P22 (CHK-7) |
| 285933 | 8916dbcf | 5, on eight cores: faults of the store and of caches | 370 | 19 | 6,572 | 22 | None |

The other plants had no place in those records.

- **812724** was a wrong choice: the programs alone filled the cores, and a tour took over nine minutes. With no fault dealt, 157 calls were `Interrupted`. Two were reads
  ("its host stood still"), which breaks P56. The end, with P6 and P34, was not reached.
- **235437:** five of ten failovers took 30 to 41 s. Each loss was known in 13 to 15 s; the resume then took 8 to 18 s, and the guest's check 6 to 11 s. Builds and trials shared the cores.
  Two programs' own `timeout`s fired beside a fault of another node, after 7 and 8 s of reported waits, which fits CHK-21.
- **On eight cores** all 14 failovers took at most 16.1 s with services up, in the same scenes too. That blames the three cores, but the seed and the commit differ.
- 27 of the 49 scenes ran on neither of the last two commits, and those runs had no `-programs`.
- A flaw of the rig, left as it is: `settle` inside "host shut down" can restart a gateway that the second fault has killed. It shortens that fault, and is noted as "a role exited by itself".

## Trials with real clients
| Area, commit | Finding | Since |
|---|---|---|
| Docker, 038baaa8 | `commit` passed on `--pids-limit` and `--memory`, so a plain container of it exited with "Cannot fork". | Fixed; tried again |
| | `pkill sleep` in an exec ended the container. Docker shields process 1. | Fixed; tried again |
| | An exec's variables were in its id, and so in the text of docker-py's exceptions. | Fixed, with a test |
| | `stop`, `kill`, `logs` and `cp` hung on a paused container. | The first two work, and the others are refused |
| | After a plain pause, `inspect` showed `sleep 3` as running, and nothing resumed it. | Fixed; tried again |
| | `forkyard: ` on stderr does not mark every fault: not a gateway's death, `-t` or `logs -f`. | DK-1 says to score through docker-py |
| Services, before they were merged | A pause 3 s into an answer of 4 s used up a `timeout` of 6, and `curl -m 6`. Both were scored. | Fixed; tried again, and a scene has the first |
| | Holding an answer until it is whole fired a read timeout that a direct connection did not. | Events get keep-alives; otherwise `Interrupted` |
| | A timeout while the service could not be reached was scored. | Fixed, with a test |
| | A client that closes its sending half gets a reset. | Documented |
| The SDK, before it was merged | A fork's `env=` did not reach a shell that the parent had used. | Fixed; tried again |
| | A command hung if its run's lease lapsed and was then renewed. | Fixed; tried again |
| | A shell lost its state under `ulimit -f 0`, and parts of it after `trap ... EXIT; exit`, `extglob` or `set -o posix`. | The first two leave it as it was; the others are fixed |
| | After streamed input had failed, a repeat with its key was a plain exit 137. | Fixed; tried again |

**The cure for services costs P55:** a program that gives up on a held answer earns `Interrupted` (SV-1). So does one that its command's `timeout` kills meanwhile.

These held:

- Eleven ways of calling Docker, each through a daemon's stall, its crash and a gateway's death. docker-py raised whenever its call was hit.
- The stream, through a relay that cut it 283 times at random bytes, with cancelled calls: 249 commands were exact, and none ran twice. It survives `os.fork`.
  A slow `on_stdout` of the blocking client holds up that process's other calls.
- Nine changes of a grafted tree, compared byte for byte before and after a pause, a collection and an eviction. A tenth was rightly refused.
- 66 rounds of six forked workers that check every page, after offloads, pauses and forks, and under snapshots (a9a4533b).
- Eleven races of two resumes, a pause and a destroy, with cold caches in six; 36 destroys beside a stopped or killed daemon or a stopped etcd (592d31d1).
- 24 siblings that write an inherited file of 24 MiB, also through a mapping, in three cold moves between hosts of 2 GiB (edee45ec).
- A wrong guess: a Python callback that takes 400 kB/s was expected to look stuck, and was not `Interrupted`.
- A service's secret was in no listing, role's log or file of the store. It is in etcd, in the clear.

## Changes to existing tests
All from 6228bacc to 8916dbcf were read. Those not listed follow a renamed field or a changed signature, add a case, or are in a fixture or a benchmark's driver.

| Change | As strict? |
|---|---|
| `name_service` in `test/kubernetes/run.sh` names every Service, and again after a new installation. | Yes. It stands in for the cluster's DNS, which would follow a new address too, in a private mount. No assertion or limit changed. Real DNS is still not tried. |
| `startLateReaders` forks its workers through a middle process. | Yes: plain workers no longer get the copies that its three tests need. They are in the test of HO-7, whose mark is off. |
| The buffers' test moved to `pagecache`. | Yes, and it gains a test of overlap. |
| `logs.sh` expects a destroyed sandbox's log. | Yes: that is the new feature, and a deleted snapshot must still have none. |
| The ledger's test counts 8 fixed keys, not 7. | Yes: it is still exact. |
| The simulation's hosts of groups always raise a witness. | Yes; they no longer commit without one. |
| The hung gateway's test waits for the stream, and adds a balancer. | For the stream, yes. It no longer hangs a client that is on plain HTTP. |
| `test_bad_requests_are_the_programs_own` gives up on a stream of events, and not on a plain answer. | No, but the old case is the marked test of SV-1. |
| `gradeThroughEtcdOutage` first loads its programs. | Yes: its commands, faults and limits are the same, and now only the fence can excuse them. |
| `kvtest.Swappable`; `pacedStore` copies what it is given; malformed calls fill lists and maps. | Yes: no assertion changed, and the last tries more. |
| `test_verifiers.py` uses the new backend. | For that, stricter. **No test now runs the real verifiers 0.4 through E2B,** as the released documents describe. |

**P62 (CK-6).** The call that broke it had both etcd and the store for 11 of its 180 s. Counting only time with services up would weaken the row, so row and check stay as they are.
Two outages in a row can therefore break it again, in a way that no system could avoid.
