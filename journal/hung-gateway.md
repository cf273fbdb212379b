# Leaving a gateway that hangs

**Problem.** With one of two gateways under SIGSTOP, Python's calls waited 60 s, and Go's 7. The kernel goes on accepting and acknowledging for
a stopped process, so TCP shows nothing, and a call that is silent may only be slow.

| Option | Verdict |
|---|---|
| A shorter limit on each call's silence | No. A snapshot or a queued fork is silent for long, and would be cancelled at every try. |
| Drop a connection whose ping has waited 2 s | No. If all gateways are overloaded, or the client's link is, every client repeats all its calls every 2 s. It also cuts port connections at a hiccup. |
| **Leave after 2 s of silence, but only while another answers** | Chosen. The other's answer shows that the fault is not the client's, and that there is somewhere to go. |

Silence is counted in ticks of 250 ms, not by the clock. A trainer may block its event loop for a minute, and has then heard nothing from anybody.
Calls that would have to start afresh stay where they are, under the old limits: port connections, imports, builds and `ReadArchive`.
"Another" may be a new connection to the same address, which a load balancer sends elsewhere.

**Measured** with two real gateways, 48 Python and 24 Go callers, some with requests of 1 to 3 MiB, on 3 busy cores. Each command counted its own runs, and all answers were right.
With 9 ticks the longest waits in three stops were 2.64, 2.51 and 2.53 s in Python, and 2.87, 2.65 and 2.95 s in Go. That left no slack, so it is 8.

**Left.** E2B's SDKs have one address and their own timeouts (CL-13).
