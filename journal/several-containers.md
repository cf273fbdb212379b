# Several containers in one sandbox

**Status.** This is a design, with a prototype of the kernel's part. Nothing of it is in the product, and no real capture has been tried.

## The problem
A task with a database and a web server is to be one sandbox, with one record and one capture. Tasks hide secrets and the grader's state in sidecars, so its containers must be isolated as under Docker, also after every restore.
Roots under `chroot` already fork, but the agent can read and kill the sidecars. Capture and restore know one namespace of each kind.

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
| A restore | One, in sequence | One for each container, side by side |
| Descriptors that join two containers | Work as they are | Need a step of their own |
| A container's command is pid 1 | Yes | No: our init is, as with `docker run --init` and in every sandbox today |

We advise a jail for each container. It leaves `process` and most of `fds` alone, and what crosses containers is a short list.

## What to build
1. **A run has several jails** (`sandbox/run.go`), each with its `process.Sandbox`. They share the cgroup, the pager's group, the disk and the clocks' offsets. A manifest has a process state for each, which takes a new level.
   `rewindClocks` must put all back by the same amount, and no container may run until all are rebuilt: `RestoreOptions.Rebuilt` is the place for that barrier.
2. **Roots and volumes are directories of the one disk.** A jail gets a clone of the mount at its root, and one more for each volume, read-only if asked. Locks and mappings of a volume's files then work across containers.
   Captures take paths from a jail's root, so reading code from the tree and `disk.OpenWritten` need the root's prefix. Before overlays could be idmapped, [one is bound to a range of ids](older-kernels.md), so on those kernels a sandbox's jails need the same range, and cannot come from the pool.
3. **The network.** The daemon makes the bridge and the veths, and writes the names into `/etc/hosts`. `egress.IsLocal` must take in the bridge's addresses.
   `network_mode: service:` needs two jails in one network namespace, which a user namespace owns. So those two need the same user namespace, or their sockets must be made by the daemon.
4. **A capture stops all containers before it reads any.** It pairs TCP sockets across their states. `fds.Restorer.join` already takes two borrowed descriptors, from whatever namespaces, so one step between the restores' `Open` and their end can remake those pairs.
   Connections that are not yet accepted (`tcp_pending.go`) need the same. Refuse by name a Unix socket that is connected through a volume to another container, until it is built too.
5. **A first write looks for readers in every container** that has the volume (`process/copyup.go`), and stops them all to renew those. Missing this leaves a mapping with old bytes.

**The risks, in order:** the pairing of step 4 with data in flight, which the prototype only shows for a quiet connection; a stop of several jails that gives way to first writes without a deadlock, as each has its own gate; and step 3's shared network.
