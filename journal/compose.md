# Compose files: one parser, in the gateway

[several-containers.md](several-containers.md) has the host's side. This is everything above it.

## The problem
The Python SDK had a parser of its own for files of one service, in 185 lines. It accepted 43 of the 144 compose files of inspect-evals 0.28, and no other client had one.

## Where a file is parsed
| Option | |
|---|---|
| Each client parses | Python has no library that follows the specification, so there would be two parsers that disagree. |
| The Python SDK runs our binary | A trainer that has only `pip install` lacks it. |
| The client sends its whole directory | `include` and `build` reach outside it, and build contexts can be gigabytes. |
| **The gateway parses, and asks for the files that it needs** | Chosen. A file without `include` takes two calls, as the second brings `.env` or says that there is none. Reading took 9 to 15 ms a file over the 144, on a loaded machine. |

The library is compose-go, which Docker Compose uses. It reads `include`, `extends` and files of variables from the disk, which here would be the gateway's. Its hook for loading resources does not cover an included
file's `.env`, and a gateway has no privilege for a `chroot`. So we follow `include` ourselves, in 40 lines, with the library's merge, and refuse `extends` across files. A test plants a file on the gateway's disk and tries each way to it.
The library's initialization allocates 1.7 MB in every run of the binary, for its schema.

The call is in three parts, `Read`, `Resolve` and `Up`, with the ordinary `BuildImage` and `Fork` between them. One call would have needed its own idempotency, queueing and rule on open egress. The providers also need the gap before `Up`, to prepare a task.

## The disk
Each container's root is a graft of its image, and each volume a graft of the image's directory at its path. So nothing is copied, and two containers of one image share their chunks.
A user's own grafts were first refused, since a path of the whole disk would hand a grader the sidecars. But `grade(files=)` is how rollouts are scored, so each side's path now goes through its container's root and volumes.

## What the public files needed
We count a file as accepted if `Read` passes it. None was run, as their images are in registries that we could not reach.

| inspect-evals 0.28, of 144 | Accepted | What the step was |
|---|---|---|
| Before | 43 | |
| The list that we began with, and `networks` on which all services meet | 88 | 57 files have `networks`. Most put a sidecar on an `internal` one, so egress had to be closed for each container. |
| With `host-gateway`, for a container that cannot reach the outside anyway | 88 | 43 files have it, through one `include`. All of them then failed on `restart`. |
| With `restart` | 133 | The host starts a main command again, with Docker's delays, also across a capture. |

Of the 11 that are left, 4 want a GPU, 3 privileges, and 1 mounts from the user's machine. Two need a file or variables that their eval makes when it runs, and one is only a fragment for others to include.
Of the 5 files of Harbor's cookbook, 4 are accepted, and the fifth needs a variable that its user sets. We had no copy of Terminal-Bench in Harbor's format. Its older format binds the logs of another harness.

**The wrong guess** was that the issue's list of settings would do, since all 12 of Terminal-Bench's tasks fit it. It has no `networks` and no `restart`, and 57 and 45 of these files have them.

## Main commands
A main command is an ordinary background command with a tag, so captures, logs and lost time needed nothing new. The table of commands keeps how each has ended, as results are forgotten after a while.

- **A command that only idles is not run.** Under Docker it is process 1, which `pkill sleep` cannot kill. Ours could be killed, and would end the container.
- **The default container outlives its main command,** for the same reason, and because a sandbox of one container always has.
- **Health checks poll** from 20 ms, at a twentieth of the time so far. With Docker's `interval` a start would wait up to 30 s for nothing.
- **`create` ends with a save.** Without it the last save was from before `Up`, and a recovered sandbox took commands while its services never started. So a fresh start includes a snapshot, which a comparison with a fork must allow for.
- **A mapping that merges itself** (`a: &a {<<: *a}`) costs a gateway 9 s of CPU in compose-go before it is refused. That is not fixed.
- **`Up` spends its key in etcd.** It starts nothing twice, so we first thought that it needed none. The random test of the API found that a late try of it resumed a paused sandbox.
- **In the providers only what is checked starts before the snapshot,** as for one container ([providers.md](providers.md)). A first version looked for a failed sidecar only among those that were still running, and scored a task whose sidecar had died at once.

## Left to do
- A limit on memory for each container. All share one cgroup.
- Names by DNS. They are only in `/etc/hosts`, which nginx's `resolver` does not read.
- Networks that keep services apart. None of these files needed that.
