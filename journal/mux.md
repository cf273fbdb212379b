# Many calls on one connection

**Problem.** One Python process made 1,200 to 1,700 calls a second, with a connection for each call in flight, where the main job needs 30,000.
A gateway spent 0.3 to 0.4 ms of CPU on each.

| Option | Verdict |
|---|---|
| HTTP/2 from Python | Not built. `grpcio` is unsafe across `fork()`, `h2` is pure Python, and neither makes the gateway cheaper. |
| A typed protocol for `Exec` alone | Not built. It is the cheapest, but keys, interceptors, traces, warnings and the fence's checks would each exist twice. |
| **HTTP's requests and answers in frames, on a WebSocket** | Chosen. Both ends have the library already, proxies pass it, and no handler changed. |

**The server offers it,** in a header of its plain answers. So nobody asks an older release for what it lacks, and the level is checked in one place.
The price is that a client's first calls go by HTTP. **Large requests stay on HTTP,** so that only answers need a window, and no upload stands before a short call.

## Each hop's gain
`scripts/calls` on 8 cores of an idle VM: 4,000 in flight, 400 hosts under TLS, commands of 2 ms, 1 KiB of output. Three alternating runs; all answers were right.

| | Calls a second | CPU for a call, µs: Python | Gateway | Host |
|---|---|---|---|---|
| Before | 1,689; 1,513; 1,699 | 591; 662; 585 | 391; 419; 394 | 396; 419; 383 |
| Gateway to host alone | 1,703; 1,697; 1,676 | 587; 590; 596 | 337; 382; 335 | 252; 309; 286 |
| Python to gateway alone | 6,803; 6,942; 5,928 | 142; 139; 164 | 314; 314; 353 | 262; 274; 304 |
| Both | 5,936; 6,421; 6,031 | 167; 155; 163 | 238; 238; 239 | 154; 157; 154 |

One call at a time, with nothing at the far end, took 1.30, 1.48 and 1.34 ms at p50, and with both takes 0.90, 0.92 and 1.07.

**A wrong guess:** that Connect without HTTP would cost the gateway about 100 µs. The prototype's 50 to 80 had no TLS, contexts, metrics or goroutine for each call.
Of the 238, 22% is allocation, 11% the growth of new goroutines' stacks, 7% the collector and 12% system calls. JSON is 21%, with its share of those.

## Each later step
The same rig on another VM, for 6 s. Each row adds one change to the row above, and the rows took turns. Runs of one row differ by up to a third.

| | Calls a second | CPU for a call, µs: Python | Gateway | Host |
|---|---|---|---|---|
| Both hops, and a call's stack grown in one step | 5,149; 5,395; 6,833 | 193; 182; 145 | 250; 241; 207 | 184; 165; 140 |
| Fewer generators in the SDK | 6,960; 7,489; 7,309 | 141; 131; 133 | 223; 228; 229 | 158; 139; 143 |
| None on a command's way (`_follower.py`) | 7,275; 9,827; 7,429 | 136; 99; 128 | 252; 224; 277 | 155; 122; 152 |
| A short answer is gathered, and queued once | 10,441; 12,472; 9,603 | 94; 80; 103 | 193; 173; 206 | 121; 105; 131 |
| Unread answers in pooled pieces | 12,564; 8,591; 8,189 | 78; 115; 120 | 168; 210; 209 | 102; 149; 143 |
| Output goes straight into JSON (5bc58bcf) | 8,014; 8,921; 9,975 | 124; 108; 98 | 194; 213; 203 | 149; 141; 134 |
| a9a4533b, which has the SDK's new features too | 9,851; 8,815; 9,754 | 101; 112; 101 | 176; 200; 191 | 121; 136; 133 |

**Both bars are missed:** 10,000 calls narrowly, and 100 µs by far. Only the second and fourth rows gain more than the noise.
The JSON codec was taken out again. The pooled pieces stay for memory: a stream that has caught up holds no buffer.

**A typed path for `Exec` would probably not reach 100 µs either.** In a profile on a busy machine, Connect on both sides, routing and JSON were about 35% of the gateway.
40% lay outside the handler: sockets, TLS, the scheduler and the collector. With 400 hosts, few calls share a write.

**Another wrong guess:** that Python's cyclic collector took 40%. That came from a test with no socket, which answered all 4,000 calls at once. Answered 160 at a time,
as one read would, 100,000 calls cause two full collections. A call still costs more at 4,000 in flight than at 40 (66 against 39 µs, single runs), probably in cache misses.

## Calls that wait
HTTP/2 let a gateway have 8,192 calls open on a host, and the first stream 65,536 more, each with two copies of up to 32 KiB. Now the raw copy goes once it is read,
and beyond 32 MiB of open requests calls go by HTTP, with its limits.

## Two failures at a load of 300
Both happen without the stream too.
- `TestAnOverfullHostMakesProgress` had calls of five minutes. On four cores, with the stream, its longest call takes 36 s. On one core beside a busy loop, ca21a902, which has
  no stream, fails as it did then: wakes had waited 7,800 s in all for memory, against 7,400. So it needs more than half a core.
- `test_e2b_first_command_under_a_hold_is_no_timeout` fails whenever [its request is 250 ms late](bugs/e2b-first-command.md). That is fixed.

## Credit for each piece
Credit first came for each MiB. So a caller who took under 256 KiB a second showed its host nothing for four seconds, which counts as stuck, and its command was `Interrupted`.
`TestOffendersHarmNoNeighbour` failed so once, while its own process was busy grading; that cause is inferred. `TestASlowReaderIsNotTakenForAStuckOne` failed first.
In `TestOffendersHarmNoNeighbour` on three cores, a host's longest wait for credit fell from 3.3 to 0.4 s, in one run each. The second had a quieter machine.
