# Docker's Engine API

**Problem.** SkyRL, R2E-Gym, SWE-bench's harness and mini-swe-agent speak only Docker. `internal/gateway/docker` serves that API as a client of our own.

## Choices
- **The key.** Docker's clients send none, and a header needs a config file. Both keep the path of `DOCKER_HOST`, so a token goes there. It is not the key itself, as they print their URLs.
- **No state on a gateway.** Options lie in a label. The main process is the first command that began in the sandbox, and the command log gives its state: that wakes nothing, works for a
  paused sandbox, and outlasts a command's result. The log has no keys, so a second start could not be told from an `exec` with the same words. So restarts are refused.
- **An exec's id carries its request,** as create, start and inspect may reach three gateways. One of over 4 KiB stays with its gateway, since a gateway reads 64 KiB of headers, and proxies less.
- **Nobody waits for a main process to end.** A stream that is attached to each container would count as a call for all its life. Whoever next looks ends the container, and a sweep does so for `--rm`.
- **A commit's main process is replaced.** Left running, it keeps the port that the new one wants. Adopted, a `sleep 2h` ends early.
- **A container stays at generation 1,** as no client of Docker can be told that state has gone back.
- **`/without/`.** SWE-bench 5.0.2 sends `CapAdd: SYS_ADMIN` for every task. We cannot grant it, and dropping it would score browsers' tasks wrongly. So it is refused until the address waives it.

## What the clients hide
- **docker-py loses quick output.** It reads an exec's headers through a buffer, and then reads the socket itself. Output that has come by then is gone, with no error. Docker is usually too slow to show that.
  A delay would fail under load, and padding the headers to the buffer's size depends on Python's version. Linux ends a read at TCP's urgent mark and drops that byte, so one goes before the first output.
- **docker-py's streams swallow a reset** (`CancellableStream` turns `OSError` into the end), and SWE-bench never inspects the exec of its tests. So the container's next exec fails; that harness runs `git diff` next.
- **The CLI exits with 1** for any error of a daemon, and mini-swe-agent shows that to the model. Nothing that a server sends can make it raise. These two are DK-1.

## What an independent check found
Each has a test that failed first.
- A commit passed on its container's limits, so a plain `run` of it could not fork.
- `pkill sleep` in an exec ended the container, where Docker shields process 1. Now a client's `stop` or `kill` leaves a note in the log, and without one the container outlives such a signal.
- An exec's id showed its variables to whoever read a client's error. It is now sealed with the API key.
- `stop`, `kill`, `logs` and `cp` waited for ever on a paused container, and polling `inspect` never resumed one that was stored.

## Runs
docker-py's integration tests (5eb575b0, with docker-py 7.2.0), in the nine files for containers, execs, images and the client; a busybox tree stood in for Alpine. The files for swarms, plugins, networks,
volumes, builds and health checks were not run, as those are refused. Nor were those for contexts and connections, and one import, which use other addresses.

| Of 191 | |
|---|---|
| Pass | 85 (45%) |
| Refused by name | 81 |
| Need an image of Docker Hub, which was not there | 7 |
| Other failures: fields of `inspect` and `info`, keys that detach, WebSockets, an image's second tag, the stand-in | 13 |
| Skipped, or marked by docker-py as failing | 5 |

SWE-bench's harness 5.0.2, unmodified, ran three hand-made instances, as its images were not at hand. The right patch was resolved, the wrong one unresolved, and one that hung timed out. It is not in CI.

**The bar of 2 ms over a native `exec` is missed.** Medians of 200, in turn, at a load of over 100: 9.7 ms through our SDK, and 20.8 through docker-py's `exec_run`. That makes three requests, and three
of its bare pings took 6.8 ms. What is ours is one call to the host, to see that the container runs.

## Starting a container again
Harnesses stop an idle container, and start it at the next request. That was refused, as a container had one main command with one id.

| Option | Result |
|---|---|
| Let the host run the same id again | No gateway would change, but a reader that reconnects would get another run's output, and a late retry of a start would start it twice. |
| Count the starts in a label | Labels have no compare-and-swap, and every call would read etcd. |
| **Give each start an id that follows from the last one's entry in the log** | Chosen. Two gateways that start it at once ask for the same id, which the host runs once. |

Any gateway that saw an ended container used to run `kill -9 -1` in it. With restarts, a slow one would kill the next run. So the host now does that, once for each run, and a start waits for the same key.
Init sends the signal, as a root without `CAP_KILL` could not, and a privileged shell would be the container's own file. Both need a new host, so restarts need level 4.

## Dropping privileges
They are in the sandbox's `Spec`, which forks and resumes inherit, and the host applies them to each new process. A restore already kept each process's own. A flag on each exec would have been simpler, but a fork through our own API would have had every privilege again.
The effective set is lowered before the `exec` too, or root could still start a program that only another user may run. A committed image carries no restriction, as in Docker, and a restricted container gets none of an image's processes.
