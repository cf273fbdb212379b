# Services that outlive a pause

**Problem.** Claude Code and Codex run inside the sandbox. Paused during a model call, each was `Interrupted`, and Claude Code asked for its turn twice.

## Design
| Question | Chosen | Passed over (none was built) |
|---|---|---|
| Who holds the program's connection | The daemon, in the jail's network. Its socket is captured as a command's pipes are, so the code for loopback connections restores it. That took one condition in `fds`. | A proxy process in the sandbox: programs would see it, could kill it, and it would need a channel of its own to the host. |
| Port 80 | One nftables rule steers it to a listener on port 2. | Listening there: nginx in the sandbox could then not bind to all addresses. |
| Names | Lines in `/etc/hosts`. | DNS: a query in flight at a capture is lost, and costs 5 s. |
| Half an answer | Held until it is whole. | Passing it on and asking for the rest: no model server can do that. |
| Keep-alive | None, on either side. A connection's state is then one request or one answer. | |
| Secrets | In the sandbox's record only. A fork that omits them is refused. | Starting it without: every call would be a 401, and be scored. Taking them from the parent: a fork would depend on that being alive. |
| A rollback's request | A new id, as in a child. | The same id: a server that remembers answers would give a search the same sample for ever. |

A preemption usually takes the model server before the pause has come round. So a refused or broken request is sent again for three minutes.

## Real agents
Claude Code 2.1.361 and Codex from npm, with a scripted server that stops halfway through a stream. Each was forked three ways there, paused for 20 s, and resumed with another URL.

- Codex was right at once. **Claude Code was `Interrupted` in 3 of 3,** with the right answer: its runtime always has a thread that waits for a time on the wall clock. No test with curl or Python had shown that.
  For a process with an open request, such a time passing is just what a slow answer looks like, so it no longer counts. Then both were right in 3 of 3, each asked once more under the same id.
- Neither stays parked: their timers wake them within 0.04 and 0.8 s. A plain Python client does. What can relieve a host is offloading, so a wait for a service counts as time between calls. That gain was not measured.
- A fork took 33.1 ms with a service and 32.8 without (medians of 15, alternating, on three busy cores).

## The time that it costs
The first version hid the bytes and forgot the time. An independent check found three results that were scored:

| | Cure |
|---|---|
| A model that needs 4 s, a timeout of 6, a pause at 3 | Deadlines stop for as long as the cut try had lasted. |
| A read timeout of 2 s, on a healthy stream of 4 s | The program gets the head of a stream of events at once, and a comment when the service sends something. |
| The model is away, and the program gives up first | `Interrupted`. A command's end looks at the sockets itself, as it can come before their close is read. |

Interim responses would keep any answer alive, but clients disagree on them: Python's `http.client` skips only 100, which undici rejects if it has not asked (from memory; not tried).
So giving up on any other held answer is `Interrupted` too, and a program can earn that: **SV-1, which is open.** Scoring it would score a timeout that we have caused, and passing bytes on would show a pause.
Its test is `test_a_program_cannot_earn_an_excuse_by_giving_up`.

A half-close looks like a close from the daemon's end, and a close must stop the model's work. So `nc -N` gets a reset.
