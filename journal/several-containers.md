# Several containers in one sandbox

This is the host's side. [compose.md](compose.md) has everything above it.

## The problem
A task with a database and a web server is to be one sandbox, with one record and one capture. Tasks hide secrets and the grader's state in sidecars, so its containers must be isolated as under Docker, also after every restore.
Roots under `chroot` already forked, but the agent could read and kill the sidecars. Capture and restore knew one namespace of each kind.

## The prototype
[containers.c](prototypes/containers.c) builds containers in the way that a restore builds processes: an init that is root of a user namespace makes clones with chosen pids, which share its descriptors.
Each container gets a network namespace on a bridge, and its own mounts, IPC and host name. One connection between two containers is remade with `TCP_REPAIR`, with data queued in it.
Processes are then kept apart in one of two ways. Linux was 7.3.

| From one container, with Docker's capabilities | A pid namespace each | A Landlock domain each |
|---|---|---|
| Keeps its pid, its connection and the queued data; reaches the sidecar's port | yes | yes |
| Reads the sidecar's variables or files, signals it, reaches its loopback, or leaves a `chroot` | no | no |
| Has its first process as pid 1 | yes | **no** |
| Sees the sidecar's command line and sockets | no | **yes** |
| Lowers the sidecar's priority | no | **yes** |
| **Sets the sidecar's limit on CPU time, which kills it** | no | **yes** |

| ms, the least and the median of 15, on three cores at a load of 54 | 2 containers | 4 | 7 |
|---|---|---|---|
| Networks: a bridge, and a namespace and a veth each | 3.5; 4.8 | 6.2; 8.0 | 11; 28 |
| The connection | 0.2; 0.3 | 0.2; 0.2 | 0.2; 0.3 |
| Processes and mounts, with pid namespaces | 2.2; 3.7 | 3.6; 6.8 | 8.1; 35 |
| The same with Landlock | 1.4; 2.6 | 5.4; 11 | 6.7; 15 |

So a container costs about 1.5 ms for its network and 1 ms for the rest, in either way. Memory and teardown were not measured.

**Landlock is out.** It saves no time, and it guards `ptrace` and signals but not `prlimit` or `setpriority`. A range of ids for each container would close those, but `ps` would still show the sidecars, with any password on a command line.
`hidepid` would hide them, but also a container's own `postgres` from its root, which lacks `CAP_SYS_PTRACE`. That last point is from reading the kernel.

## Two ways to use pid namespaces
| | One init, with nested namespaces | **A jail for each container** |
|---|---|---|
| Tried | The prototype: `set_tid` takes both pids beside `CLONE_FILES`, and a command enters by `setns` | Each jail is today's. The connection is the prototype's. |
| Pids | Each has two. `setpgid`, `wait4`, owners, locks, timers, pidfds and `/proc`'s covers must each choose. | Unchanged |
| Paths, `/dev/shm`, IPC, notices, copy-ups | All find a sandbox by its init or its pid namespace, and must learn of containers. | Unchanged |
| Descriptors that join two containers | Work as they are | Need a step of their own |
| A container's command is pid 1 | Yes | No: our init is, as with `docker run --init` and in every sandbox today |

## What was built
**Each container is a jail,** with user, pid, mount, IPC, time and network namespaces that lie beneath no other container's. One more jail, the *holder*, comes from the pool, and nothing runs in it.
It owns what they share: the range of ids, the cgroup, the freezer, the network device and the mounts of the volumes. So the limits, the meter, the fence and the host's policy still see one jail, and did not change.

### One stop for all
| Option | |
|---|---|
| A `process.Sandbox` for each container, each with its own gate and tracer | This was the plan. A first write must stop its readers in other containers, so two first writes, or one and a capture, would each hold a gate and wait for the other's. A capture and a restore would need barriers between threads. |
| **One gate and one tracer, and a `State` for each container** | Chosen. A stop walks the children of every init. Offloads, first writes, the limiter and the thaw after a fence needed no more than that. |

A capture and a restore are lists of steps, and each step is taken in all containers before the next. With one container they make the same system calls as before, in the same batches.
The cost is that containers are restored one after another, though the processes of each still work side by side. A fork of many is short of cores anyway.

The first container's `State` holds the others', and all number the same blobs. So the plan that siblings share, the working set and the shape only gained a loop.
A session is known to the whole sandbox by its pid, with the container's index above bit 24. That is the same number as before in a sandbox without containers.

### The network
| Option | |
|---|---|
| One namespace, with an address for each | The agent would reach a sidecar's 127.0.0.1, and two could not listen on one port. |
| A bridge and a veth for each, as in the prototype | It takes two devices for each container. From reading the kernel, a port forwards only once a work queue has seen its carrier, and a restore sends data at once. |
| **A macvlan for each, on the holder's eth0** | Chosen. It is one request for each container, and works as soon as it is up. It was not timed against the bridge. |

There is no ARP. Each container is given its neighbours, because the machine has one table of learnt ones, with room for 1,024 in all namespaces together.
Each network namespace has its own relay to the outside, and all count against the one sandbox.

For `network_mode: service:` we had expected to need one user namespace for both. But a restore needs no privilege over the network: the daemon does all that takes one. So the zygote enters the owner's namespace before it forks the other's init.

### Connections
We had put data in flight first among the risks, and it was none. A capture already saved a connection as the bytes that each side has yet to read, by descriptors that it borrows, and those work from any namespace.
A socket is now known by its route and its namespace, and a peer or a waiting client may be named in another container. The first run of the tests passed, with full buffers, half-closed and reset connections, and unaccepted ones.

A Unix connection through a volume was first refused, which would have kept a database that shares its socket's directory from ever being paused. The listener is now made in the server's container and the client connects from its own, so that each still sees pid 0 for the other.
We first sent a queue again from the receiver's container, and refused those with credentials. But the kernel attaches credentials to whatever is sent before the accept. So the sender's container sends it.

Each `State` would make a pipe, an eventfd or a deleted file afresh for itself. A capture therefore compares the containers' descriptions and inodes, and [refuses](../docs/process-state.md#refused-by-name) what two have in common.

### Volumes
Calls on files need a container's root with its volumes, and before Linux 6.15 nothing can be mounted on a detached mount. So the holder's namespace has the disk with all volumes in place, and each container gets an idmapped copy of its part.

- **A program can rename a directory above a mount.** Mounting at the spec's path again would be a wrong restore, and refusing would let `mv /app /old` keep a sandbox from pausing. So a capture saves where each mount is.
- **The disk was told from `/sys` by being writable.** A first write would have missed the readers in a read-only volume. It is now told by allowing programs.
- **A restore opens all containers' written files first,** since a description that is opened before a copy-up maps the old bytes for good.
- **A deleted file of a read-only volume,** such as a rotated log, is made again in the container's root.
- **A killed holder took the volumes with it,** and a call on files that was under way would have seen what lay beneath them. A test of a save of files alone found that. The daemon now keeps the namespace open.

## Speed
`go test ./test/programs -run none -bench Stack -benchtime 3x` starts a web application, PostgreSQL, Redis and a client 16 times, afresh and as forks, until each has served a request that needs both servers.

| Five cores of a machine at a load of 60 to 160 | Run 1 | 2 | 3 |
|---|---|---|---|
| One afresh, s | 3.4 | 2.6 | 2.2 |
| 16 afresh | 11.5 | 11.8 | 10.3 |
| A fork of 16 | 1.39 | 1.31 | 1.61 |
| The same, until all have answered | 2.14 | 1.91 | 2.45 |
| **Times quicker than 16 afresh** (the goal is 5) | 5.3 | 6.2 | 4.2 |

So the goal is met in two runs of three, and an idle machine has yet to decide it. Against one start afresh, a fork of 16 is 0.9 to 1.6 times quicker.
These runs are from before a create from a compose file ended with a save. That save slows the side that starts afresh, and so flatters the ratio.

A profile of one such fork had 7.7 s of CPU time, on the crowded machine. Nothing in it stands out:

| Part | Share |
|---|---|
| The restored programs' first request, most of it page faults and copy-ups | 17% |
| Calls that inits and their clones make, for jails and for the restore | 18% |
| The daemon's part of the restore | 10% |
| The search for readers at each first write | 9% |
| Unpacking PostgreSQL's shared memory, for each child | 6% |
| The meter's looks at threads | 5% |

PostgreSQL opens each table for writing, so its first query makes many first writes, and each searched all four containers. A search now covers only those that are joined to the writer's by volumes or a shared network.
That came after the figures above, and its own gain has not been measured.

**Not tried.** Containers' jails could come from a pool, if they could join a cgroup and a range of ids later. Siblings could unpack shared memory once between them. The containers of one restore could each have a tracer, which would shorten a single fork and save no CPU time.

## What is left
- `/sys/class/net/eth0/address` shows a plain sandbox's address in every container. Netlink and ioctls give the true one.
- A FIFO that two containers have open, and a Unix datagram socket that is connected to another container, are refused.
- A FIFO with unread data in a read-only volume fails its trial, as its times cannot be set.
- Containers have run on Linux 7.3 only, with and without mapped layers.
