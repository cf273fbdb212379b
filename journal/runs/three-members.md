# A million sandboxes on three etcd members

**The question,** written before the machines were borrowed. Do three real etcd members carry a million paper sandboxes and 30,000 calls a second under TLS, and lose their leader at the peak?

One machine cannot say. Its etcd has one member, so no commit crosses a network and there is no election. And 1,000 paper hosts, the gateway and the driver leave etcd no core of its own.

**It holds if** every answer is right, no term runs out, 30,000 calls a second keep their pace beside 3,000 rollouts a second, and a pause and a resume finish across the loss of a leader.

**The answer: etcd carries it, and the whole did not quite hold.** No answer was wrong in any run. With the code as it is, no term ran out in a phase that ended, also when the leader was killed or frozen.
But calls beside rollouts reached 25,000 a second and not 30,000, and the one pause across a killed leader that ended was of a variant that lost.

## The machines
Nine AMD EPYC virtual machines with 66 cores, for 24 minutes: etcd 3.7.4 on three of 6 cores; two gateways, two processes of 500 paper hosts, the driver, and the store with a janitor, on 8 each.
TLS was on everywhere but to the store. Their network is a tunnel that took over a core of a busy machine, and one member applied writes 2.5 times slower than another. The code is 592d31d1's changes on a slightly earlier base.

    scale -watch ... -hosts 1000 -live 1000000 -rate 30000 -rollouts 3000 -for 30s storm fill calls calls+churn ...

Waits count from when a call was due. A renewal counts only if it succeeds; a term that runs out shows the others. Each row is a single run.

| Run | Phase | Result | CPU s: etcd; hosts; gateways | Slowest renewal, s; terms that ran out |
|---|---|---|---|---|
| 1: one MinIO | 32,000 forks; 968,000 more | 0.51 s; 17.3 s | 128; 156; 113 for the latter | 1.0; 0 |
| | Calls | 29,950 a second; p50 1.0 s, p99 2.3 | 100; 241; 322 | 2.6; 0 |
| | And rollouts | 25,100 and 2,830 a second; p99 6.6 s | 240; 283; 395 | 1.9; 0 |
| | And the leader killed for 15 s | 23,700 and 1,650; slowest call 9.6 s, group 42 s | 274 on two; 322; 476 | 3.3; 0 |
| | Pause; resume | 81.8 s; 40.0 s | 417; 469; 72, and 210; 267; 65 | 2.3; 0 |
| | Pause, leader killed | **Stopped by us after 180 s** | | Many hosts logged that they were unhealthy |
| 2: a store in memory | Pause | 70.8 s | 352; 449; 58 | 4.5; 0 |
| | Resume, leader frozen for 15 s | 42.7 s; stopped before its listing was checked | 215; 255; 61 | 4.4; 0 |
| 3: also short rests, and gRPC on its own port | Pause; resume; resume again | 65.8 s; 28.5 s; 26.9 s | 288; 501; 61, and 160; 234; 56 | 5.0; **160** |
| | Pause, leader killed | 103 s | 320 on two; 913; 82 | 5.0; **12** |
| | 20,000 calls and 2,000 rollouts a second, just after a resume | **12,400** and 1,310 | 209; 273; 316 | 3.5; **63** |
| | Destroy by label | 30.0 s | 173; 116; 35 | 0.6; 0 |

etcd held 94 MB after the forks, 660 after a preemption and 1,031 after two, in at most 1.6 GiB of memory. A gateway took 2.2 GiB.

## What it showed
- **Calls were held by the gateways' machines,** which were over 90% busy: 0.36 ms for each call of the Go client, which has no shared connection. 30,000 a second beside rollouts want about 20 cores.
- **The first run's second pause was the rig's failure,** and began before the kill. MinIO was saturated, late tries were cancelled, and each took its connection with it. 500 hosts on one address then used up its 16,384 ports,
  and spent half their CPU in `connect`. Late renewals made it worse, as each host then extends its term through the store every second. `scale -role store` is the second run's store.
- **A wrong guess.** In the second run most groups waited to commit while etcd answered in 8 to 34 ms on average, so we blamed the rests between slow batches. An eighth of them (e9136713, taken out again) gained the pause 5 s and let terms run out.
  It may be what gained the resume 12 s; the port changed in the same run.
- **The listing sets the pace of a batch by label.** The third run's hosts were busy for 35 s of the pause, and then idle for 28, which is how long a listing of a million takes. A pause makes a second one, for latecomers. The resumes and the destroy took 27 to 30 s too.
  [waves.md](../waves.md) has what came of that.
- **With TLS, etcd serves gRPC through `net/http`** unless it has `--listen-client-http-urls`. With that flag it took 96 s of CPU for the forks in place of 122 and 128.
- **Calls just after a resume by label are slow.** We think that is because each handle names its old host and only one gateway knows the new one, so a first call can cost two reads of etcd. etcd was also compacting. It was not looked into.
