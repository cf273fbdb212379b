# Changes in detail, up to 267fad7f

The [changelog](../CHANGELOG.md) has what is new, and every upgrade step. This is its longer form, with each fix.

## 0.1.0 (since 4cffd5c6)

### Upgrading
- **Saves survive upgrades.** Whatever 4cffd5c6 stored resumes whole. Old and new roles work together, in any order, and the upgrade can be undone.
- **Upgrade step:** once every role runs this build, run `forkyard raise-level`. Until then a cluster from before stays at level 1, without the fixes that need new formats. Raising is for good, and shuts older builds out. A new cluster starts at level 2. `status` shows the level.
- Processes that 20b9ba7 saved are converted. Those of 82fd3f2, and of builds between releases, are refused by name before they are claimed; saves of 82fd3f2 without processes now open. From a build before 4cffd5c6, stop every role first.
- `fork` has `or_files_only` (`--or-files-only`), as `resume` does. Both now work where no host has the processor that the processes need.
- A save with a field or a version that the build does not know is `Incompatible`, and names it.
- Formats of level 2: sandbox state 2, process state 6, and groups' records 3.
- b26c0424 has level 2 but cannot read groups' records: in a level-2 cluster of that build, upgrade hosts and janitors first, and then all gateways together.

### Forks and saves
- **A fork behaves as its parent did** (from level 2 on). A signal no longer fails the first change to an inherited file with `EINTR`, so PostgreSQL runs in forks. `wait4`, `waitid` and `times` count what a child used before a fork or a pause, so GNU `time` and judges are right. All processes of all generations see the same device and inode numbers, so `ftok`, `fakeroot`, `tar -g` and `find -inum` work. A program's first `sysinfo`, `mremap` or `sched_getaffinity` cannot be interrupted.
- For that every program gets stubs as it starts, which adds 0.66 ms to each `exec`, and the first start of a program on a host reads all its code. `stat` now shows the disk as device 10:254, with small inode numbers, and so do `mountinfo`, `/proc/locks`, `fdinfo`'s locks and `/proc/PID/maps`. So `find -fstype`, `lsof` and `fuser` are right after a fork too. Those files now show the moment at which they were opened (KN-30).
- Upgrade: processes that began below level 2 keep their old stubs and numbers. Restart those that compare numbers with newer ones, and make `tar -g` and `fakeroot -s` files again.
- A first write no longer kills a reader that is at its limits. It fails with `ETXTBSY`.
- A capture keeps a terminal's unread input as it was typed, urgent data on a connection that is not accepted, and the TTL, TOS and broadcast address of waiting datagrams.
- A few rare states that a restore changed in silence now refuse the capture by name, such as an unread error queue of a UDP socket and a full socket with `O_ASYNC` ([list](../docs/process-state.md#refused-by-name)).
- A command whose filter (`tee`, `sort`) still has its output open at the end has `output_cut` and a hint. Python also gives a `RuntimeWarning`, as it may for `echo x | server &`: redirect such a server's output.
- `SIGTERM` to a sandbox's init from the host, as from a systemd unit with the default `KillMode`, makes the sandbox `SandboxLost`. Its programs' deaths were scored before. Use `KillMode=mixed`, as the packaged unit does, to have sandboxes paused instead.
- `MADV_WIPEONFORK` and `mremap` on restored memory no longer need room for the area twice.
- On an overloaded host, a capture waits for a slow pager, and forked workers' copies no longer outrun their offload.
- Also saved: a TCP connection that was reset before it was accepted (at level 2), a socket file's ACL and `O_PATH` descriptors, a removed directory's true parent (at level 2), and a signalfd that a child has added to an inherited epoll.
- A capture waits while the host copies a sparse or changed file up. A first write no longer stops its sandbox for good, from `posix_spawn` or beside a reader that seeks, and no longer fills a sparse file's holes when its path has `..`.
- A parked sandbox whose own disk is full wakes. A fork has the results of background commands that nobody had collected.
- At level 2 a capture no longer cuts short a `sendmmsg` on a stream or a read with iovecs that waits for a minimum, and a half-done TCP transfer no longer hides a reset. A `recvmsg` that peeks is whole at any level.

### Lost time
- A command's `timeout` now stops while its sandbox waits for data, for a slow disk, or for cores within its `cpus`. The last is the new cause `cpu` (`Stalled.cpu_us`), which long jobs reported as `queue`. So a timeout can take longer by the wall clock. Upgrade gateways before hosts, or they leave `cpu` out of what they report.
- Short stops of a host's file server add up to `Interrupted`. So does a slow store or disk, if a program's own timer falls due before it has caught up.
- After a fault has harmed a background job, the first `read`, `stat` and `listdir` of each path raise `Interrupted`, until a command has reported it. Before, only reads of changed files did. If nothing is scored, repeat the call, or set `accept_interrupted`.
- After a drain or a shutdown, the next call waits until background jobs have had the time for which they stood still. From a minute on it is `Interrupted`, once, if a job had work or a timer.
- A sandbox that delays the start of its own command, or a download, no longer has a framework's timeout excused.
- A host that has sandboxes writes and deletes an empty object every 10 s, so a store that denies writes shows before the first save.
- No exit code comes from a sandbox that was lost just then, and a command that cannot start on a damaged disk is `SandboxLost`, and not `Invalid`.
- A program that only has a handler of `SIGALRM`, as `sort` does, is no longer taken to have a timer on a busy host with a slow store (CHK-23).
- A command that reads cold data over and over ends as `CommandTimeout`, and one long cold read is no longer `Interrupted` after a minute (CHK-22).

### Losses, times to live and the store
- A host that must end a sandbox now saves its files even if some are too deep or too many to capture. `SandboxLost` and the resume's warning say what was left out.
- Every write is held to etcd's quota, `exec(snapshot=True)` and imports too. The quota of an etcd before 3.6 is read from `/metrics` on its client port; if that cannot be read it is taken for 2 GiB, and no longer for 8.
- A sandbox that was drained, moved to storage or lost is kept for a day past its time to live, which `expires` shows; a renewal or a resume revives it. **Upgrade:** code that relied on such a sandbox being gone must `destroy` it.
- A renewal no longer waits for a save or the store. Time in which the cluster kept an owner waiting does not count towards a time to live, through E2B too.
- A rollback to a snapshot that does not restore fails and changes nothing. It costs a trial restore, unless the sandbox started from that snapshot. **Upgrade:** to rescue such a snapshot's files with `resume(or_files_only=True)`, roll back with `force=True` (`--force`, `ForceRollback`).
- A restore of etcd together with the store is noticed by any host that has kept its directory. Otherwise declare it with `forkyard fsck --restored`.
- The first image and compaction keep to `--capacity`; in a full store compaction goes on in steps of a 64th of it. `fsck` no longer reports packs that only a lost sandbox ran on.
- A sandbox's monotonic clocks stand still while it is restored, so a slow fork or resume fires no timeout.
- A store's credentials are renewed without a restart: end its URL with `?credentials=role` or `?credentials=/FILE`. **`AWS_SESSION_TOKEN` is refused,** as it cannot be renewed: before upgrading, move it to a file and name that in `AWS_SHARED_CREDENTIALS_FILE`. `forkyard status` gives the store's own error.
- **Hosts and janitors refuse a bucket whose lifecycle rules delete or archive the cluster's objects.** Remove such a rule before upgrading, and give the key `s3:GetLifecycleConfiguration`.
- **`forkyard bench` fails on any `Interrupted` command.** Pass `--allow-interrupted` where you inject faults.
- From a store that is over 10 ms away, a cold host reads whole packs where that saves requests. At 30 ms a fork's first `import pandas` takes 0.8 to 1.9 s and under 60 requests, where it took 2 to 15 s.
- A host keeps room to restore each save on trial. A snapshot with much shared memory or large open files is `Refused` while neighbours have that room; try it again. A save that does go untried says so, in the snapshot's `untried` or the pause's or park's warnings.
- Parked memory that is damaged on a host's disk is read from the last snapshot, if that has it.
- After a restore of etcd, and until `fsck` accepts it, a start needs the store, and is `Corrupt` if its state has lost a pack. A restore or an outage of etcd ends a collection, and packs that are put back afterwards stay.
- A host or a janitor with the wrong store takes no work, and `status` and `fsck` name it. A gateway whose etcd has come back empty is `Unavailable`, and fails `/readyz`.
- Updates, resumes and rollbacks are `Refused` above two thirds of etcd's quota, and an import that would pass `--capacity` is refused. A late repeat of an update or a snapshot changes nothing.

### Sandboxes, copies and builds
- **Sandboxes** have `HOSTNAME`, and show their own memory in use and load. Through E2B, a command keeps the `PATH` of `envs` and `ENV`. A command that fails at the limit on processes says so in its hint.
  At level 2, `/proc/1/fd/1` can be written, there is `memory.current`, and the default limit on processes and threads is 4,096.
- **`upload`, `download` and `cp`** keep times, and names that are not UTF-8, which every file call now takes. An upload of many files is several times faster, and runs no command.
  **It no longer follows a link that the sandbox has made:** one beneath the destination is replaced, and one on the way to it is `Invalid`, so name its target. A single file replaces what has its name.
  **Upgrade hosts and gateways before clients:** with one of 4cffd5c6, a new client's upload is `Incompatible`.
- A file call that a link leads into `/dev`, `/proc` or `/sys` is `Invalid`.
- **Builds** have `RUN --mount` of type `bind` and `tmpfs`, and need no `tar`. **What is put in a cache mount no longer stays in the image,** as with Docker; copy it out in the same step. `ADD` keeps extended attributes. Steps with `ADD` or a mount run once more.
- **A gateway pulls from a private or loopback address only with `--allow-registry HOST[:PORT]`,** which `up` takes too. A login goes over a network without TLS only to `--allow-registry http://HOST[:PORT]`, which `image import` and `image build` take too.
- A registry's 429 or 5xx is `Unavailable`, and no longer `NotFound`. An index gives its plainest amd64 image; one with only `amd64/v3` or higher must be named by its digest.
- A sandbox of a published image begins with an empty log. An import makes its volumes' directories, and `create` makes a missing `cwd` for a built image.
- A step no longer changes `/etc/hosts`, `/etc/hostname` or `/etc/resolv.conf`. `COPY` and `ADD` treat `--chmod`, and wildcards beneath links, as BuildKit does.
- Compose files are read as YAML 1.2, with their `.env`. A limit that we do not keep is refused by name, and only `pull_policy: always` takes `image` over the task's Dockerfile.
- Closing a terminal's input types control-D twice after part of a line. What `--start` runs has no limit on output.
- `forkyard cp` out of a sandbox keeps the times of links, and times after 2262.

### Small faults
- At level 2, sandboxes and the calls to them go on for up to an hour while etcd is away. Hosts extend their terms through empty objects under `term/` in the store. A host is now fenced only once a janitor has written there. **Upgrade:** when you restore etcd from a backup, stop the gateways too.
- A host that is back before it has been fenced, at about 13 s, keeps its sandboxes. Listings say `lost` only from the fence on.
- A crash of a host's daemon or lazyfs is `SandboxLost` as soon as the host has started afresh, in about a second.
- `pause` has `deadline` (`--deadline`): it saves as many as it can, small ones first, and names the others. In Python, a batch's error has `outcomes` beside `failures`.
- At level 2, a host whose daemon or lazyfs has crashed keeps its sandboxes' files. `SandboxLost` says so (`.salvaged`), and `resume(salvaged=True)` (`--salvaged`) gives them, with no processes.
- When one gateway hangs, the Python SDK, the Go client and the CLI repeat its calls at another within 3 s. They waited 60 and 7.

### Clouds and registries
- Images by reference: `create("registry.example/task:v1")` pulls once for the cluster, and the name then keeps its content. `yard.prefetch` and `forkyard image pull` take thousands. Pulls that run together fetch a shared layer once, and a cut download is resumed.
- Gateways take `--registry-logins` and `--registry-mirror`; `create` and `prefetch` take `auth=`.
- S3: the region comes from the host's name; SSE-KMS no longer doubles writes' traffic; S3 Express can be listed; `SlowDown` paces a whole process.
- **In a bucket with versions, janitors now purge the cluster's old ones after a day.** To keep them longer, give the bucket a rule that expires old versions before you upgrade.
- An etcd with its own authority or users: `--etcd-ca`, `--etcd-cert`, `--etcd-key`, `--etcd-user`, `--etcd-password-file`. Its version and rights are checked at the start, and a compaction that fails shows in `status`.
- `forkyard keygen token` and `forkyard host --join TOKEN` (or `FORKYARD_JOIN`): any number of hosts join with one secret, and no files.

### Speed and scale
- A branch, or a resume on the same host, keeps a large repository warm: its first `git status` takes about as long as a fork's. A directory with a change beneath it may then show a link count of 1, as under Docker.
- A snapshot is uploaded beside its trial, and a resume restores beside its witness. Both still wait for them.
- Siblings that are resumed together read their packs whole, in far fewer requests.
- A host keeps twice as many jails ready, and refills them after a burst of forks has answered.
- Sandboxes with many processes fork and are snapshotted faster.
- A pause compresses memory once, keeps it off the disk where there is room, and writes larger packs. Offloaded memory comes back sooner.
- From level 2, siblings on one host share a record in etcd: a fork takes about 90 bytes where it took 740. Earlier records open unchanged.
- A pause or a destroy by label ends although forks with its labels keep coming. Once it has found such a fork's children, further ones wait until it has ended.
- The collector deletes up to 1,000 packs a request, and does not rest while it is behind.
- `make scale` loads the control plane with 300,000 sandboxes on paper hosts.
- `forkyard bench real` runs five real projects beside the same calls in a container, and compares every answer.

### E2B
- **Breaks:** Harbor's and Inspect's E2B providers are refused, as they can give wrong rewards. Use `-e forkyard.harbor:ForkyardEnvironment` or `--sandbox forkyard`, or give `up` and every gateway `--e2b-allow harbor,inspect`.
- **Breaks:** a rollout of verifiers whose call waits over a second for a pause ends with an error. `--e2b-allow verifiers` lets it wait, as before.
- **Breaks:** a sandbox that has been lost or rolled back, before the upgrade too, is gone for good to E2B's clients. `forkyard resume ID` and `forkyard fork ID` give its saved state a new id. `accepted_generation` has left the API.
- **Breaks:** the metadata `size` (or `PREFIX/size` beside `PREFIX/image`) sets processors and memory, and an unknown one is refused: add it with `--size NAME=8cpu,16GiB`, or rename the key. slime's default, `md`, now has 4 GiB.
- **Breaks:** host names in `allow_out` need `deny_out=[ALL_TRAFFIC]`, as on E2B; they used to leave egress open. Addresses alone still close nothing, and may now be private. `https_ports`, `expose_localhost_ports=False` and a new `cpu_count` on resume are refused, and no longer ignored.
- **Breaks:** `**` in a template's `copy` matches any depth and keeps directories, as on E2B. A template that is built on another runs that one's start command, once that one has been built again.
- `--no-open-egress` on `up` and gateways refuses open egress to all but builds. E2B's clients ask for it by default.
- `files.write` gives an existing file to its user. `Sandbox.connect` never ends a hold. A program sees its client's reset through the port proxy.
### SDKs
- Clients, sandboxes, snapshots and commands can be pickled, with the generation and without the key. `yard.sandbox(id, generation=N)` does the same for text.
- A resume by label or by a call raises its `RuntimeWarning`s too. The command line prints them, and Go has `client.WithWarnings`.
- **Breaks:** Inspect's provider refuses `--no-sandbox-cleanup`. Set `FORKYARD_KEEP_SANDBOXES=1`.
- Forwarded ports pass on a server's half-close, and work again after a loss has been reported once.
### Keys
- **Breaks:** our clients send no key to an `http://` URL beyond their machine without `FORKYARD_PLAIN_HTTP=1`, and `up --listen` beyond loopback needs `--plain-http`.
- **Breaks:** a line of `api-keys` needs 32 or more characters of hex or base64. Replace a shorter key first, with `forkyard keygen api-key`.
- **Breaks:** deploy/'s scripts refuse to listen beyond loopback without keys, unless `INSECURE=1`. A new Ceph has cephx and a random S3 secret, so run `cluster.sh keys` again for a new cluster. One that exists stays open, and beyond loopback needs `INSECURE=1`.

## 0.1.0 (4cffd5c6)

The first release, commit 4cffd5c6: a static binary, a .deb and a Python wheel.

### Fixes for what the reviews of 20b9ba7 found
Each has a file in [journal/](bugs/README.md) with its cost; what is still open is in the [known issues](../docs/known-issues.md).

**Saves and forks**
- **Every snapshot, pause and park is [restored once on trial](trial-restore.md)** before it is acknowledged or ends the processes. If that fails the capture is `Uncapturable`, and the sandbox runs on. A host with no room for it, or with a fault, goes ahead untried.
- A restore that can never succeed is `Incompatible`, and `resume` with `or_files_only` then goes on without the processes. One that makes no progress for two minutes is `Unavailable`.
- Damage to parked or offloaded memory ends a sandbox's processes, and leaves its files for `or_files_only`.
- A directory keeps the order of its listing across a fork or a resume, inode numbers stay below 2^63, and `/` keeps its own. `/proc/mounts` shows three more layers.
- Now saved: gdb at a breakpoint, a stopped terminal, an overflowed listen queue, most unread netlink replies, a pipeline in `splice`, directories in `/dev/.shm`, and threads' CPU clocks.
- A full disk loses no earlier write, so `df` shows a size a quarter above the limit. A pause on a host whose disk is full keeps its scratch in the store.
- After etcd is restored from a backup, every sandbox reports a loss. To [notice that](bugs/restored-etcd.md), hosts write empty objects named `mark/ERA-COUNT`, so a resume or a rollback now needs a store that takes writes.
- Damage in the store no longer spreads: a snapshot, an import and a compaction read a stranger's copy before they lean on it. A host with the wrong store takes no work.
- A capture no longer multiplies the memory that forked workers share, and fails if a process is killed for memory meanwhile. A restore shares that memory again, or raises the limit by what it could not.
- Memory is no longer turned to zeros by two offloads, or by a write to a library that is loaded. Captures no longer deadlock each other.
- Saves restore with a file that was mapped again, a linked `O_TMPFILE`, a program with no execute bit, a pipe filled by `splice`, odd timers and sockets, and at the limits on processes, memory, disk and pipe buffers.
- A pack counts as stored only on the store's own word, and as missing or damaged only on that of every endpoint, for five seconds. `fsck` reads such a pack again before it reports it.
- A park no longer marks robust mutexes in mapped files as left by the dead, which crashed LMDB. A capture cuts fewer reads short, and keeps what is left of a socket's timeout for receiving, in a process with one thread.
- A capture has a limit on silence and none on its length. One that will not end holds up no other sandbox, nor `destroy`. A stopping host waits for room on its disk.
- A pause or destroy by label includes what is forked during it, and so does not return while forks keep coming.

**Commands**
- Output that a fault has cost is `Interrupted`, and no longer `LimitExceeded`. Waiting for a caller is lost time. A pause saves recent output.
- A command whose output is still open when its first process ends is read on: `server &` with no redirection takes 0.5 to 2 s longer, and a filter such as `tee` is waited for up to a minute.
- A timeout kills the command's whole session, and always ends the call.
- A fence cuts no system call short. A fence, park or pause that resets an outside connection interrupts the running commands.
- [New causes of `Interrupted`](../docs/lost-time.md): a fault that a background job could have noticed, for the next command, also in forks; short stalls that add up; a program's timer that falls due during a slow store;
  a time on the wall clock that a command was waiting for, if a pause passes it; a host's disk that fails or stalls; a fork that the host's limit on threads refuses; two minutes' wait for a sandbox that is held for room; and a file that has changed when a cut read carries on.
- A slow store, and the cores that a long job gives up, stop a command's deadline.
- A sandbox whose init dies at its own memory limit is `OutOfMemory`, and no longer `SandboxLost`.
- Through E2B, a fault destroys the sandbox of a Harbor trial, so that it has no reward. Inspect scores no sample whose time limit a pause used up.
- More causes of `Interrupted`: the first read of a file that a harmed job may have written; a job that was at work when its host stopped; an alarm that kills during a slow store; and a connection that is refused as egress is closed.
- A fault ends the E2B sandbox of verifiers or Inspect too. Through E2B, a wait to start, a `connect` and a gateway that stops are no timeouts, and a fork after a loss is refused until somebody connects.
- Our providers count the time lost to a gateway, and leave no reward after a fault in a task of several steps. An interrupted step of a build is run again, and never cached.
- A fork has the results of background commands that nobody had collected. A connection to a port that is cut is reset.
- In Python, a handle raises `SandboxLost` once after a resume by label has taken its sandbox back. Through E2B, a command that passes its own limit raises `CommandExitException`.

**Hosts and the cluster**
- A gateway does not start if `api-keys` has a comment, or two keys on a line. A drain names the sandboxes that its host's death has lost, for which `Progress` has `found`.
- A host whose disk fails, or that is cut from the store, takes no forks or resumes. After a minute of errors from its disk, its sandboxes are lost.
- A host that sandboxes have frozen by refusing capture ends the largest one's processes after 25 s, and saves its files.
- A sandbox that only a drain or its host has paused now expires. A child's time to live, if under ten minutes, counts from its fork's answer.
- A late repeat of an update or a snapshot changes nothing. A batch by label passes over what is destroyed meanwhile.
- A single host that comes back from an outage of etcd over 9 s after the others is lost.
- Hosts raise the machine's `kernel.pty.max`. They need tracefs and perf events, or else `/dev/kmsg`, to notice a disk's errors, and warn without them.

**Limits**
- `download` and `forkyard cp` write only beneath their destination. Downloading a directory no longer works on Windows.
- Output, directories, imports, builds, E2B listings and callers with no key have [bounds for a whole host or gateway](../docs/limits.md). A Dockerfile has at most 1 MiB, and a request's headers 64 KiB.
- Denied: `vmsplice`, `SO_ZEROCOPY`, `F_NOTIFY` with any event, and an `mremap` that grows a restored library's data past its file. If the host's `core_pattern` names a helper, a change of `RLIMIT_CORE` has no effect.
- `Refused`: forks and snapshots above a third of etcd's quota, and updates and resumes above two thirds; new groups on a host where work has waited 4 s; and a resume where its open files do not fit.
- `Invalid`: a damaged archive or configuration, a layout with several images, over 3,500 bytes of attributes and long path on an imported file, an ACL of `tar --acls` for a name that the tar does not define, and in Python a negative length or a mode of 0. A base with `ONBUILD` fails a build, as does an unclosed `${` through E2B.
- Uploads of a directory replace what has a file's name. An import from a pipe is refused, as is `forkyard up` in a directory with somebody else's `env`. Compose files are read as YAML 1.2, with their `.env`.
- Builds use their base's `SHELL`, and imports keep ACLs. Through E2B, a connection to a port ends once a write has waited two minutes. A lookup of a listed name loses its EDNS options.
- Refused by name at a capture: a lock on an eventfd or epoll; a running program that is mapped for writing; an offset beyond 16 TiB; an open file whose extended attributes fill their block; TCP data behind an urgent byte; vast holes in files that are open for writing;
  a terminal's unread status in packet mode; a locked filter on a TCP socket with more to send; a path in `/dev/.shm` beyond `PATH_MAX`; shared memory of over 256 TiB; and an address space with no gap of 16 GiB.
- A netlink socket with more than one unread reply, or with a reply and its acknowledgement, is refused by name. A capture no longer takes anything out of a netlink socket.
- A process that spends over 10 s in one `madvise` of very many restored mappings is refused by name, where it was `Unavailable`.

**Formats and protocols**
- **Process state is of version 5. Earlier saves with processes are refused by name,** as are images with running processes. Other saved state has new fields, and keeps its version.
- Imported layers have new ids, so each is fetched once more. A machine's class has the new bit `timer_ids`.
- Records in etcd have `idle_keys`, `starting` and `open_file_bytes`. There are new keys for spent idempotency keys and for the janitor's ages.
- In the API, `Started` has offsets and `cut`, `AttachRequest` has `cut`, `BatchRequest` has `or_files_only`, `Startup` has `shell` and `has_on_build`, `Load` has `disk_fails`, and `ReadFile` has `received` and `checksum`.
- `Sandbox` has `ttl`, `displaced` and `accepted_generation`, as `Update` has the last, and `ReadFile` has `accept_interrupted`. Records have `from_backup` and `accepted_generation`. E2B's tokens are signed with their client's key.
- Between roles, `Moved` can also mean "send it again", and calls have `incarnation`, `elsewhere`, `displaces` and `open_file_bytes`. **Upgrade gateways before draining upgraded hosts.** The warden and the daemon exchange three more messages.

### Before those

- Sandboxes that snapshot, pause, resume and fork, through the Python and Go SDKs, the command line and E2B's SDKs.
- Outages of ours are kept from being scored, but for the [known issues](../docs/known-issues.md): deadlines stop for them, replies carry `stalled`, and a command that one held up raises `Interrupted`.
- A sandbox cannot earn `Interrupted` by growing on a nearly full host, or by keeping the store busy.
- Sandboxes go to hosts that can honour their memory limit. One that outgrows a smaller host is `SandboxLost`, and no longer `OutOfMemory`.
- `deploy/cluster.sh` starts a whole cluster, and its benchmark, from a list of machines.
- Reads of the store pass over a dead machine within seconds. They could wait two minutes for it.
- Sandboxes that are resumed together are answered together, once the memory and files that they share have loaded.
- A sandbox that does not read its ports no longer blocks a gateway's other calls to its host.
- A pause goes on at any speed of the store, and `pause(hold=True)` lasts until `resume`.
- Snapshots of a fork store only what is new since the last, and pages that changed by a few bytes take a few bytes. A lone resume no longer loads its whole heap.
- Files keep their device and inode numbers across a fork, and processes their start times and CPU times.
- Ids up to 2^31 work, as do `/dev/log`, `ulimit -c`, and semaphores under glibc before 2.34.
- Sandboxes have an `eth0`, as under Docker. With egress closed, a connect to the outside times out.
- Egress can be allowed by host name. Open egress leaves out private addresses unless the operator gives `--allow`.
- Through E2B, an image named in the metadata is used, tokens expire, and ports are named on the cluster's own domain.
- `forkyard image build` builds Dockerfiles, with each step cached. E2B's template builds share that cache, have tags, and leave no sandbox behind.
- Harbor and Inspect have providers that prepare a task once and fork it for each trial. Both, and verifiers, also work through E2B.
- Each sandbox keeps a log of its latest commands, which `forkyard logs`, the Python SDK and the console show. A failed download under closed egress is explained.
- The console searches by label or id, pages, shows a sandbox in detail, and opens a paused one as a fork. `forkyard fork`, `debug` and `diff` leave a paused sandbox paused.
- The Python SDK reaches ports, copies directories and builds images. The command line takes the beginning of an id.
- Images that share their lower layers fetch and store those once.
- `forkyard status` and `/healthz` show etcd, the store, stalled hosts and dead ones. Point load balancers at `/readyz`.
- Hosts page memory through `/dev/userfaultfd`, which they need. They raise the machine's `overlay.redirect_max`.
- Hosts run on Linux 6.12 or later, on cgroup v2 or v1, and in a privileged container. `forkyard doctor` tries a real sandbox.
- A process that is killed for want of memory, other than at its sandbox's own limit, makes that sandbox `SandboxLost`.
- `cpus` joins the limits. Programs are shown their sandbox's processors and memory, and not the host's.
- A snapshot with processes is not resumed on a processor with more registers, such as from AVX2 to AVX-512.
- `forkyard keygen` keeps its authority, issues keys by role, and rotates them. Key directories from before this release are refused.
- `forkyard version`, and each role's version in `forkyard status`. Two live hosts cannot share a name.
