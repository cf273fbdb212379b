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

## After that
Fewer generators in the SDK took a call from 149 to 88 µs with 4,000 in flight, and from 85 to 55 with Python's collector off. Those are single runs on a busy machine,
with no socket. Neither that nor growing a call's stack in one step has been timed on the rig.
