# Bugs

One file for each: its ids, how it showed, its cause, its fix, its test and its cost. They are kept up to date. The open ones are in
[known-issues.md](../../docs/known-issues.md). To find one by its id: `grep -lw MEM-1 journal/bugs/*`.

- [A daemon that was only short of CPU was called suspended](a-busy-daemon-is-called-suspended.md)
- [A snapshot killed a program that a second thread had just exec'd](a-dead-leader-lets-its-successor-go.md)
- [A file that filled the disk cannot be rewritten after a pause or fork](a-full-file-is-not-rewritten.md)
- [A delay that a restore had hidden still interrupted the command](a-hidden-delay-interrupts.md)
- [A pause that skipped its trial was acknowledged, and never resumed](a-skipped-trial-never-resumes.md)
- [A failing trainer ended its successor's lease](a-trainer-ends-anothers-lease.md)
- [Inspect scored a sample whose time limit a fault had used up](abandoned-commands-lost-time.md)
- [An interrupted `ADD` of an archive fails at its second try](add-is-not-made-again.md)
- [`ADD` reset the directories that its archive did not list](add-resets-directories.md)
- [An allowed name's address is refused after a park, a pause or a fork](allowed-address-forgotten.md)
- [Calls that the host answers could be interrupted](answered-calls.md)
- [Any reply with the status 200 counted as a stored pack](any-200-is-stored.md)
- [Any command could turn its failure into `Invalid`](any-command-poses-as-a-shell.md)
- [An archive killed its host, or held it](archive-exhausts-host.md)
- [Slow readers of one sandbox's archive hold up others' listings](archive-readers-hold-up-listings.md)
- [Our Harbor provider loses the times of artifacts](artifacts-lose-their-times.md)
- [A background job lost time, and nobody was told](background-time.md)
- [A full loopback connection's backlog crosses to the receiver at a restore](backlog-crosses-at-a-restore.md)
- [A backup from between a restore and its take-over restored with no new era](backup-before-a-take-over.md)
- [A backup wrote through links, and a mistyped URL put a secret in a directory's name](backup-follows-links.md)
- [A backup exited with 0, and lacked acknowledged saves](backup-from-a-lagging-member.md)
- [A backup lost its lock for good, and blamed the store](backup-loses-its-lock.md)
- [Bad replies were taken for damage in the store](bad-replies.md)
- [Four resumes of one label killed a gateway](batches-exhaust-a-gateway.md)
- [A sandbox was blamed for a store that others had filled](blamed-for-the-store.md)
- [Calls to sandboxes whose pause is waiting take all of a host's slots](blocked-commands-hold-slots.md)
- [A Dockerfile could use up a gateway's memory](build-memory.md)
- [A built image keeps a step's `/etc/hosts` and `/etc/resolv.conf`](built-image-keeps-hosts.md)
- [Cached file names stopped a host for good, and outlived their sandboxes](cached-names-stop-a-host.md)
- [A blocked call moved to whatever had its descriptor's number](call-on-a-closed-descriptor.md)
- [Some calls begin again after a restore](calls-after-restore.md)
- [After a drain, some calls did not wait for jobs](calls-that-do-not-catch-up.md)
- [Under musl, a cancellation could be lost](cancel-in-a-stub.md)
- [A cancelled script of a shell undid all that followed it](cancelled-shell-script.md)
- [`chmod 644` of a running program, and rarer states of files, made a save impossible to restore](cannot-reopen.md)
- [A capacity outlived the only janitor that had it](capacity-outlives-its-janitor.md)
- [A capture failed while the host copied a large file up](capture-during-a-fill.md)
- [Captures took memory that the budget did not count](capture-memory.md)
- [A capture copied what forked workers shared, got them killed, and succeeded](capture-unshares-workers.md)
- [Captures of offloaded sandboxes deadlocked each other](captures-deadlock.md)
- [After a drain, the wait for jobs ended before they had had their time](catch-up-ends-early.md)
- [A chain of long links holds the daemon](chain-of-long-links.md)
- [A sandbox with a changed clone had none of its files salvaged](changed-clones-are-not-salvaged.md)
- [A process's child lost pages that its parent was freeing](child-loses-pages.md)
- [Children expire before their fork is answered](children-expire-early.md)
- [A fork succeeds with children that never ran](children-never-ran.md)
- [Chromium hung once under `make torture`](chromium-hangs.md)
- [Reads of clones blocked write-back, and the host restarted](clone-reads-block-write-back.md)
- [The Go client's `Conn.Close` throws away what `Write` has accepted](close-drops-written-bytes.md)
- [A closed connection counts for as long as its server leaves it open](closed-connections-count.md)
- [A new gateway closed all egress, and that was scored](closed-egress-scored.md)
- [Forwarded connections that their clients have closed still count](closed-forwards-count.md)
- [On a cold host, graders ignore each other's reservations](cold-graders-start-together.md)
- [After a restore of etcd, saves were acknowledged that leant on collected packs](collected-since-the-backup.md)
- [A collection across an outage of the store stays undecided](collection-across-an-outage.md)
- [A collection goes on deleting after etcd is restored](collection-outlives-a-restore.md)
- [A comment among the API keys was a key](comment-is-a-key.md)
- [A commit's old processes ran in new containers](committed-processes-run-again.md)
- [A compaction during the store's backup lost untouched saves from it](compaction-during-a-copy.md)
- [A compaction passes the capacity, and fills the store](compaction-passes-capacity.md)
- [Compaction destroyed states that a backup of etcd held](compaction-ruins-a-backup.md)
- [A compose file was not read as Compose reads it](compose-differences.md)
- [A small compose file took a gateway's core for ever, or all its memory](compose-file-takes-a-gateway.md)
- [Images, variables and includes of a compose file were silently misread](compose-files-misread.md)
- [No compose task with a network started on Linux 6.12](compose-on-linux-6-12.md)
- [The providers passed over `restart`, `tty` and some links](compose-settings-passed-over.md)
- [A connection that was made just after a host's restart was reset](connection-tied-to-a-predecessor.md)
- [A stall of etcd or a pause used up a trial's time](connectors-clocks-in-a-stall.md)
- [The console's forms and keys did other things than they said](console-controls.md)
- [A late answer replaces the console's open dialog](console-dialog-replaced.md)
- [The console's errors vanish](console-errors-vanish.md)
- [The console's fork joins the run that it looks at](console-fork-joins-the-run.md)
- [The console has no form in Firefox, and a reload signs out](console-key-not-kept.md)
- [The console misreads some labels and keys, and drops the focus](console-labels-focus-and-keys.md)
- [The console shows old data as current](console-shows-old-data.md)
- [A container's exit code and log did not last](container-forgotten.md)
- [Two creates with one name were both refused](contested-container-name.md)
- [Making paged memory plain needs the area twice](conversion-needs-room.md)
- [Copies changed other files, and a cut connection looked whole](copies-and-forwards.md)
- [Builds gave another image than Docker's, and one could spoil the cache](copy-differs-from-docker.md)
- [A core_pattern helper ran on a sandbox's bytes](core-pattern.md)
- [The limiter killed a program for the pages that we had taken](counted-our-pages.md)
- [`forkyard cp` loses modes and hard links](cp-loses-modes.md)
- [`forkyard cp` let a sandbox write elsewhere on the client's machine](cp-makes-outward-links.md)
- [CPU clocks and limits began again](cpu-clocks.md)
- [A gateway's restart ended a shell's turn](cut-ends-a-shells-turn.md)
- [A forwarded connection that was cut ended cleanly](cut-forward-looks-whole.md)
- [A forwarded connection that dies with its gateway is scored](cut-inbound-connection-is-scored.md)
- [A cut output's hint replaced that of a limit](cut-output-hides-a-limit.md)
- [E2B's proxy blames the port for a request that we have cut](cut-request-blames-the-port.md)
- [A program took half of an upload to its port for the whole](cut-upload-looks-whole.md)
- [Damage to one pack spread to strangers](damage-spreads.md)
- [A damaged OCI layout was imported without an error](damaged-layer.md)
- [Damaged scratch failed every later save](damaged-scratch.md)
- [A data set that was imported lost its `dev`](data-set-loses-dev.md)
- [A host whose disk has died stays live](dead-disk.md)
- [When a machine of full hosts fails, half of its sandboxes miss the promised 45 s](dead-machine-misses-its-time.md)
- [Dead TCP sockets came back as something else](dead-tcp-sockets.md)
- [A pause with a deadline saved a few siblings of every group, and no whole group](deadline-saves-no-whole-group.md)
- [Default limits were scored through Docker's API, and behind a timeout](default-limits-scored-again.md)
- [A sandbox can earn an excuse by delaying the start of its own command](delayed-start-is-excused.md)
- [A new file gets the number of a deleted one that is still held](deleted-files-numbers.md)
- [`/dev/null` cannot be given a mode](devices-cannot-be-changed.md)
- [`diff` fails for a fork of a sandbox, and `--files` takes no beginning of an id](diff-of-a-fork.md)
- [Directories' link counts, times and places change after a fork](directories-after-a-fork.md)
- [The disk's limit depends on history](disk-limit-history.md)
- [A sandbox is displaced again and again](displaced-again.md)
- [A job stood still after its host had stopped, and that was scored](displaced-job.md)
- [Denying F_NOTIFY fails one of CPython's tests](dnotify-denied.md)
- [A `docker commit` was gone once its name was used again](docker-commit-is-replaced.md)
- [`docker cp` followed a rollout's link](docker-cp-follows-links.md)
- [Behind two gateways, a `docker exec` that could not run exited with 0](docker-exec-that-cannot-run.md)
- [docker-py got a part of a container's output, with no error](docker-logs-gives-a-part.md)
- [A container's end was misreported, and its signals reached too far](docker-main-process.md)
- [`docker pause` swallowed the report of a fault](docker-pause-swallows-a-fault.md)
- [Under TLS, docker-py's `exec_run` returns cut output with no error](docker-py-under-tls.md)
- [Attached output was cut or missing, with no error](docker-run-cut-output.md)
- [`docker stop`, `pause` and `ps` differed from Docker's](docker-stop-and-pause.md)
- [Dockerfiles built to another image than Docker's](dockerfile-differences.md)
- [The test of `doctor` ran two clusters in a guest that could hardly carry one](doctor-beside-a-cluster.md)
- [After a fork, listings give `.` and `..` wrong inode numbers](dot-entries-after-a-fork.md)
- [`download` wrote outside its destination](download-escape.md)
- [A drain of a host that has just restarted pauses nothing](drain-after-restart.md)
- [With records at a third of etcd's quota, a renewal, a drain and a pause with a hold within three minutes take it to `NOSPACE`](drain-and-hold-fill-etcd.md)
- [A drain said nothing of its host's death](drain-hides-a-crash.md)
- [A drained host takes sandboxes again once its daemon starts afresh, as after a cut from etcd](drain-is-forgotten.md)
- [`tcdrain` failed, `pread` was short, `..` led to the root, and ids came again](drains-parents-and-ids.md)
- [A backup that was tried out beside its cluster harmed that cluster](drill-beside-the-cluster.md)
- [The janitor of a restore test destroyed the real cluster's sandboxes](drill-calls-real-hosts.md)
- [A drill with its own store called the real cluster's hosts](drills-janitor-vouches-for-hosts.md)
- [A thread that died at the wrong moment could fail a first write with `ETXTBSY`](dying-thread-fails-a-write.md)
- [Through E2B, a sample can read ARG values](e2b-arg.md)
- [E2B's `connect` after a preemption cuts a sandbox's life short](e2b-connect-after-a-preemption.md)
- [E2B's `Sandbox.connect` ended a hold](e2b-connect-ends-hold.md)
- [E2B's `commands.connect` skipped output across a pause](e2b-connect-gap.md)
- [Through E2B, a gateway's first command in a held sandbox ended as a timeout](e2b-first-command.md)
- [Through E2B, a fork after a loss went back in silence](e2b-fork-after-loss.md)
- [Through E2B, a fork of a paused sandbox had it destroyed later](e2b-fork-wakes-its-parent.md)
- [Through E2B, a hold of over a minute is scored](e2b-hold-of-a-minute.md)
- [Replacing an API key cut off every E2B sandbox](e2b-key-rotation.md)
- [A long list through E2B leaves out sandboxes](e2b-list-skips-sandboxes.md)
- [A sandbox's /etc/passwd made an E2B listing use up a gateway's memory](e2b-listing-memory.md)
- [Through E2B, a program that passed its own memory limit was not scored](e2b-memory-limit.md)
- [E2B's pause after a drain did nothing, and the sandbox was destroyed](e2b-pause-after-drain.md)
- [E2B's `create` from a snapshot asks the registry first](e2b-snapshot-asks-the-registry.md)
- [Through E2B, our faults still came as timeouts](e2b-timeouts.md)
- [Whom an E2B command runs as depends on its gateway's cache](e2b-user-from-a-cache.md)
- [A host saved into an earlier copy of the store, or into a mistyped bucket of a new cluster](earlier-copy-of-the-store.md)
- [afa1f0ce's SDK repeated input that a newer one had sent](earlier-sdk-repeats-input.md)
- [Egress drops a server's early answer to an upload](early-answer-dropped.md)
- [A pipeline that waited in `splice` could not be paused](earned-faults.md)
- [A sandbox could earn a fault with its memory](earned-memory-faults.md)
- [A list of names allowed any address](echoed-query.md)
- [One member of etcd that comes back empty, as a cluster of its own, ends the sandboxes of each host that turns to it](empty-member-of-etcd.md)
- [A capture drops a ^D that follows a literal return](end-of-file-behind-a-return.md)
- [A capture that never ended wedged its pause group, `destroy` and the host's shutdown](endless-capture.md)
- [Two groups whose tests never end stop all other commands](endless-loops-starve-others.md)
- [Reads of `/proc/1/environ` killed the daemon](environ-kills-the-daemon.md)
- [Errors passed a sandbox's escape sequences to the terminal](errors-drive-the-terminal.md)
- [An etcd that took no writes cost a host](etcd-without-writes.md)
- [A host stood still while a busy disk read its own code](evicted-code.md)
- [A thread's exec or exit during a stop crashed the program, or failed the capture](exec-during-a-stop.md)
- [After `forkyard exec ... | head`, the next command failed as a fault](exec-into-head.md)
- [A pause used up the timeout of Inspect's `exec_remote`](exec-remote-timeout.md)
- [Replacing an API key lost Docker's execs](exec-sealed-with-the-old-key.md)
- [The documented S3 Express URL reached ordinary S3](express-endpoint.md)
- [A batch whose sandboxes had all failed counted as "ok"](failed-batch-counts-as-ok.md)
- [A `remove` that had failed landed later](failed-call-lands-later.md)
- [A restore that failed could let its programs run](failed-restore-runs.md)
- [A resume that failed left a lost sandbox paused](failed-resume-hides-a-loss.md)
- [A host's failing disk was scored](failing-disk.md)
- [Failover is late after an outage of etcd](failover-after-outage.md)
- [A failover can take over 20 s if a storage node goes silent during it](failover-beside-a-silent-node.md)
- [Failover is late beside an etcd that is slow and stalls](failover-beside-a-stalled-etcd.md)
- [Failover takes minutes beside a slow etcd](failover-beside-slow-etcd.md)
- [On a busy machine the daemon blamed lazyfs for a wait of its own](false-silence.md)
- [Thousands of processes that waited for pages killed the daemon](faults-exhaust-the-daemon.md)
- [Faults were scored in Harbor's tasks of several steps, and under Inspect's `--score-on-error`](faults-in-steps.md)
- [The text of /proc has other numbers than stat](fdinfo-numbers.md)
- [The fence cut system calls short](fence-cuts-calls-short.md)
- [A FIFO's new reader sees a hangup that only an older one should](fifo-hangs-up-early.md)
- [The daemon's own signals made a file call's copy-up start afresh](file-call-copies-afresh.md)
- [File calls behind a link into `/dev`, and a terminal's input that did not end](file-calls-behind-links.md)
- [File calls take a gateway's memory without bound](file-calls-fill-a-gateway.md)
- [Under a limit on file size, a fork could not write to a larger inherited file](file-size-limit.md)
- [After `or_files_only`, `save_every` took unsaved files for saved](files-alone-count-as-saved.md)
- [The files for a salvage went with a daemon that did not start, or with a host that was stopping](files-go-with-a-daemon-that-does-not-start.md)
- [A first write holds up the siblings that have its file](fill-holds-siblings.md)
- [A power cut during the first start](first-start-cut.md)
- [A first write killed a reader, or failed under a debugger](first-write-hurts-readers.md)
- [A first write by the child of a `vfork` stopped its sandbox for good](first-write-in-a-vfork.md)
- [The first write to an inherited file failed with `EINTR` when a signal came](first-write-interrupted.md)
- [Many short waits for lazyfs are not counted as lost time](first-writes-are-not-lost-time.md)
- [Beside a flood, a retry does not get its large output](flood-drops-large-output.md)
- [A flood of output pushed other commands' short results out](flood-drops-short-results.md)
- [A flood of `madvise` earns `Unavailable`, or has init blamed](flood-earns-unavailable.md)
- [An iteration ended early, and a forked worker hung](followers-and-forked-workers.md)
- [A fork lacked the result of a job that had just ended](fork-lacks-result.md)
- [A client that a forked worker inherited stalled its parent](forked-client.md)
- [Trials and retries started from snapshots that held outside connections](forks-that-lose-outside-connections.md)
- [`forward` cuts an upload that waits for its server](forward-cuts-a-waiting-upload.md)
- [A forwarded connection tries only one gateway](forward-tries-one-gateway.md)
- [Lazily freed memory still counted](freed-memory-counts.md)
- [A neighbour's lazily freed memory shrinks a host](freed-memory-shrinks-a-host.md)
- [A short freeze started `epoll_wait`'s timeout afresh](freeze-restarts-timeouts.md)
- [Sandboxes that cannot be captured freeze their host](frozen-host.md)
- [`fsck` believes a second janitor that has the wrong store](fsck-believes-a-wrong-store.md)
- [After a restore of etcd, `fsck` misses packs that nothing needs](fsck-misses-what-nobody-needs.md)
- [`fsck` named only one of the records that needed a missing pack](fsck-names-one-record.md)
- [fsck in parts cannot outlast etcd's history](fsck-outlasted.md)
- [A full disk lost writes that had succeeded](full-disk-loses-writes.md)
- [Once etcd was a third full, periodic saves stopped and files were not salvaged](full-etcd-stops-salvages.md)
- [Nothing refuses the fork that fills etcd](full-etcd.md)
- [On forkyard up, a full host fences itself](full-host-fences-itself.md)
- [A store that was full, or failed writes, went unreported and could not be collected](full-store.md)
- [Some futex calls gave EFAULT](futex-efault.md)
- [A gateway that faced an empty etcd stayed ready, and found nothing](gateway-on-an-empty-etcd.md)
- [A caller with no key could use up a gateway's memory](gateway-strangers.md)
- [Generated code sees other inode numbers](generated-code.md)
- [A group's graders interrupt each other on an idle host](graders-interrupt-each-other.md)
- [A grader's wait for its turn voided an agent's earlier timeout](graders-wait-voids-a-timeout.md)
- [A graft after a restore committed a snapshot whose packs were gone](graft-after-a-restore.md)
- [A rollout makes its grader's fork fail as if the cluster had](graft-does-not-restore.md)
- [A clean grader scored the files of a harmed job](graft-drops-marks.md)
- [A rollout that removed a server's log was never graded](graft-refuses-removed-files.md)
- [A graft renumbers files that the rollout never touched](graft-renumbers.md)
- [A graft hands a descriptor to another file](graft-swaps-an-open-file.md)
- [A mounted data set takes a fork's room](graft-takes-room.md)
- [Siblings that grow together are interrupted, as their growth is forgotten](growth-is-forgotten.md)
- [A destroy or a rollback ends a forwarded connection cleanly](half-an-answer-ends-cleanly.md)
- [Our Harbor provider gave the agent its tests, and read three compose settings otherwise than Docker](harbor-compose-order.md)
- [A verifier could not read private tests, and two compose settings were misread](harbor-tests-unreadable.md)
- [Through E2B, Harbor scores what it should not](harbor-through-e2b.md)
- [Harbor's own timeout after a pause was scored](harbor-timeout.md)
- [A harness that met the default limit on output was scored](harness-output-limit-is-scored.md)
- [A stream of events has one try's headers and another's body](headers-of-an-earlier-try.md)
- [`/healthz` was "ok" with every janitor dead, or with etcd at its quota](health-beside-dead-janitors.md)
- [A health check passed on a database's temporary server](health-check-too-early.md)
- [A writer that the kernel held back lost time that nobody counted](held-back-writes.md)
- [A small writer was held for ever](held-for-ever.md)
- [A forwarded connection that a fault holds up is scored](held-forward-is-scored.md)
- [A held command waited with no error](held-in-silence.md)
- [Through E2B, a held command ended half a second to a second later than the manual says](hold-asked-too-late.md)
- [A hold made a replay `Diverged` while it waited for output or a file](hold-during-a-replays-wait.md)
- [A hold gave up on a sandbox that could not be captured for a while](hold-gives-up.md)
- [A hold that met another pause's commit was acknowledged and dropped](hold-meets-a-commit.md)
- [A hold existed only in its hosts' memory](hold-only-in-memory.md)
- [A hold for an outage of etcd is scored](hold-without-etcd-is-scored.md)
- [A change of labels brought a hold back, or took one away](holds-and-new-labels.md)
- [A host that had served a restore drill made the real cluster lose every sandbox](host-from-a-drill.md)
- [Neighbours used up the host's threads, and a bystander's failure was scored](host-threads.md)
- [A wait for the host uses up an agent's time, and that is scored](host-uses-up-agents-time.md)
- [A host that is cut from the store attracts work](host-without-store.md)
- [Hosts that shared a machine filled it, and died in reclaim](hosts-fill-their-machine.md)
- [A file of over 3.2 GiB was copied whole by every fork that wrote to it](huge-files-are-not-cloned.md)
- [If the image server hung, calls to its sandboxes were never decided](hung-image-server.md)
- [An image's or a build's id gave another worker's image](id-through-a-moving-tag.md)
- [`NAME:latest` ran, or built on, the wrong image](image-name-spellings.md)
- [With two janitors and a large store, nothing that an image reached was compacted](images-in-no-part.md)
- [A client that was killed during `create(compose=)` left its built images for good](images-of-a-killed-client.md)
- [A published image passed its open network on](images-pass-on-egress.md)
- [A displaced sandbox never expires](immortal-sandboxes.md)
- [`image import` cut a name at its first dot](import-cuts-the-name.md)
- [Imports differed from their images](import-differences.md)
- [An import from a pipe lacked its first files](import-from-a-pipe.md)
- [One import of a small tar killed its host](import-memory.md)
- [An import takes the room that is reserved for pauses](import-passes-capacity.md)
- [Old and new processes see other inode numbers](inode-numbers.md)
- [A gateway's outage was scored, for input and for a first caller](input-held-by-an-outage.md)
- [Streamed input never arrived, and the command timed out](input-that-starves-or-is-dropped.md)
- [A capture changes the unread input of a terminal with `EXTPROC` or `PARMRK`](input-under-extproc-and-parmrk.md)
- [With a bounded transcript, Inspect scores a fault in a long sample](inspect-bounded-transcript.md)
- [Inspect's file calls need the working directory](inspect-files-need-a-directory.md)
- [Inspect's second run got the task as it was before an edit](inspect-stale-task.md)
- [A build step that we had interrupted was cached](interrupted-build-step.md)
- [A janitor that starts without `--capacity` lifts the limit for all, even after it has gone](janitor-lifts-the-capacity.md)
- [A janitor that outlived a restore removed a live trainer's run](janitor-outlives-a-restore.md)
- [Three small gaps of the protocol](janitor-restarts.md)
- [In a restore into a new bucket, a janitor with the old URL takes the old bucket over](janitor-takes-over-the-old-bucket.md)
- [A rollout can replace every janitor with one on the wrong bucket](janitors-on-a-wrong-bucket.md)
- [A job that ended while the daemon stood still left no mark](job-ends-in-a-standstill.md)
- [A talkative job waited a minute for a caller that could not come back](job-waits-for-a-caller.md)
- [The tails of `keep=` are outside the host's limit on output](kept-tails.md)
- [A key passed for a request that differed](key-for-another-request.md)
- [A command's key stood for too little](keyed-commands-and-their-input.md)
- [A fork with a key gave a generation that hid a loss](keyed-forks-and-generations.md)
- [A keyed command's result went after four minutes](keyed-result-goes-early.md)
- [A replay across an upgrade gave a snapshot of a later state](keyed-snapshot-across-an-upgrade.md)
- [`up` replaced a user's keys, a failed rollback lost its sandbox, and a whole backup goes unnoticed](keys-rollbacks-and-whole-backups.md)
- [A lapsed run's sandboxes expired before the cluster had paused them](lapsed-run-expires.md)
- [Threads in large inherited directories killed lazyfs](large-directories.md)
- [A few large sandboxes get their small neighbours interrupted](large-sandboxes-interrupt-small-ones.md)
- [The last packet of a pipe came back as plain bytes](last-packet-of-a-pipe.md)
- [A read that outlasted its host's last peer crashed lazyfs](last-peer-crashes-lazyfs.md)
- [A store that answered after 65 s was never heard](late-answers-never-heard.md)
- [On a crowded machine a sandbox was lost for its copies, and a stop timed out](late-on-a-crowded-machine.md)
- [Output that went through `tee` was cut off at random](late-output.md)
- [Three calls forget their keys](late-repeats.md)
- [A late timerfd was saved as not set](late-timerfd.md)
- [A call that had been answered acted again](late-tries.md)
- [A late try by id alone landed after a loss or a rollback](late-try-by-id.md)
- [Memory that was freed lazily counted again after a move](lazily-freed-memory.md)
- [One idle child with a pipe as its input voided every grade](leftover-voids-a-grade.md)
- [Touching or overwriting a loaded library changed its paged data](library-data-follows-copy-up.md)
- [A capture adds ends of file to lines that end in `VEOL`, and cuts them](lines-that-end-in-veol.md)
- [An `O_TMPFILE` that had been linked and was still open made a save impossible to restore](linked-tmpfile.md)
- [A listing that a capture fell into lost `..`](listing-loses-its-dots.md)
- [E2B's recursive listing gave a part, if its sandbox ended](listing-of-an-ended-sandbox.md)
- [A directory changed its order](listing-order.md)
- [A capture drops every ^V beyond the first 4,095 bytes of a terminal's input](literal-next-is-dropped.md)
- [Lives ended late after a janitor's restart](lives-end-late-after-a-restart.md)
- [Locks on `/dev/null` and the limit files were shared by all sandboxes of a host](locks-on-shared-inodes.md)
- [Three races of a capture](locks-terminals-filters.md)
- [A host gave another cluster's logs](logs-of-another-cluster.md)
- [Graders that ran or queued for two minutes were interrupted by the next](long-graders-lose-their-cores.md)
- [A store outage of over three minutes lost sandboxes on healthy hosts](long-outage-loses-sandboxes.md)
- [Nothing tidied up when an event loop ended](loops-that-end.md)
- [`commands` and `forward` never get over a loss](loss-is-told-for-ever.md)
- [Sandboxes were lost on a full link](lost-on-a-full-link.md)
- [Through E2B, a lost sample was a timeout, and Harbor's prebuilt templates were not guarded](lost-sample-through-e2b.md)
- [A lost sandbox expires while its owner can neither renew nor resume it](lost-sandbox-expires.md)
- [Sandboxes could use up the machine's terminals](machine-terminals.md)
- [One sandbox's MADV_FREE stopped its neighbours](madv-free-flood.md)
- [A file that was mapped again at the same address made a save impossible to restore](mapped-again.md)
- [A shared mapping kept old bytes if a `chmod` came before the first write](mapping-after-chmod.md)
- [A shared mapping missed writes through another name](mapping-by-another-name.md)
- [In a bucket with versions, a day's saves slow a host's restart by minutes](markers-slow-a-start.md)
- [Marks vanish under a hold, while the store is being copied](marks-vanish-under-a-hold.md)
- [The memory limit was not always kept](memory-limit-not-kept.md)
- [More small differences of builds, copies and the E2B layer](more-small-differences.md)
- [A thread that the scheduler had moved kept its sandbox from ever looking idle](moved-sleeper.md)
- [An mremap of several mappings moved some](mremap-of-several.md)
- [`docker rm -f NAME` could remove a stranger](name-taken-for-an-id.md)
- [Sockets name another peer or address once theirs has gone](names-of-dead-peers.md)
- [A removed service's name still leads to 127.0.0.12](names-of-removed-services.md)
- [Narrowing open egress resets connections with a listed name](narrowing-resets-listed-names.md)
- [Neighbours use up a host's connections, and a bystander's refusals are scored](neighbours-use-up-connections.md)
- [A nested option took a gigabyte of a gateway](nested-docker-option.md)
- [An image's nested indexes make a gateway grow without bound](nested-indexes.md)
- [On etcd 3.4.16 with JWT tokens, a new password shuts every role out until its token expires](new-password-on-an-early-etcd.md)
- [A janitor's restart destroyed a sandbox whose renewals were being refused](next-janitor-forgets-refusals.md)
- [A read never changes the access time](no-access-times.md)
- [A parked sandbox with no inode left never woke](no-inode-to-wake.md)
- [A failed write to a hard link prevented every capture](no-link-count.md)
- [After a restore of an etcd with users, running hosts do not log in again, and stay dead](no-login-after-a-restore.md)
- [A label, or a list of two halves, passed `--no-open-egress`](no-open-egress-passed.md)
- [`save_every` saved nothing while output was being followed](no-saves-while-following.md)
- [`nohup forkyard exec` passed a hangup on](nohup-passes-a-hangup-on.md)
- [Three things are shown otherwise than in a container](not-as-in-a-container.md)
- [Notices piled up in the daemon](notices-pile-up.md)
- [After an offload, workers that only read were killed](offload-multiplies-workers.md)
- [An offload to a slow disk stopped a job for seconds, and nobody was told](offload-stops-a-job.md)
- [After CPU was stolen, a host spends its cores on offloads and does not catch up](offloads-on-busy-cores.md)
- [A role with the old bucket's URL, or a copy of a backup, ended every running sandbox](old-bucket-declares-a-restore.md)
- [A gateway of 4cffd5c6 ignores a newer client's options](old-gateway-ignores-options.md)
- [After an upgrade, saves and images with no processes were refused](old-saves-without-processes.md)
- [Siblings that each allocate a large memfd are lost](one-large-allocation.md)
- [Siblings that each read a large file in one call are lost](one-large-read.md)
- [Siblings that each write a large file in one call are lost](one-large-write.md)
- [`docker-proxy` gave one free port to several containers](one-port-for-several-containers.md)
- [A connection that waits to be accepted takes its listener's later options](options-of-waiting-connections.md)
- [Ready events and waiting threads change their order](order-of-events-and-waiters.md)
- [After a janitor's restart, an outage of the store lengthens a sandbox's life twice](outage-counted-twice.md)
- [An outage that used up an agent's time was scored](outage-uses-up-agents-time.md)
- [An outage of etcd destroyed sandboxes whose owners were renewing them](outage-uses-up-lives.md)
- [Outages counted towards a life](outages-that-counted.md)
- [A command outlived its timeout](outlived-timeout.md)
- [A command waited on its output for a caller that was away, while its timeout ran](output-blocks.md)
- [Output that a fault kept from its caller was dropped, and that was scored](output-dropped.md)
- [Ordinary output killed the daemon](output-memory.md)
- [Standard output and standard error came out of order](outputs-out-of-order.md)
- [Siblings that overwrite a clone fill their host's disk](overwritten-clones-fill-the-disk.md)
- [Through E2B, a sandbox that died at its own memory limit was excused](own-memory-limit-through-e2b.md)
- [Through E2B, verifiers and Inspect score a rollout whose own timeout a pause has used up](own-timeouts-through-e2b.md)
- [The janitor deletes packs that an operator has put back](packs-put-back-are-deleted.md)
- [A small sandbox's pause took five minutes to be refused](page-tables-in-every-clone.md)
- [`fsck` took a proxy's page for an empty listing](page-taken-for-a-listing.md)
- [A page that was gone failed every capture](page-that-is-gone.md)
- [The pager's page tables had no bound for the host](pager-page-tables.md)
- [A batch resume could crash the daemon if one of its sandboxes was waking](panic-in-batch-resume.md)
- [A park marked robust mutexes in files as left by the dead](park-marks-robust-mutexes.md)
- [A parked sandbox with a running command never woke](parked-and-never-woken.md)
- [A parked job slept through a timer of TCP's](parked-behind-a-tcp-timer.md)
- [Parks that kept coming kept a call out for ever](parks-keep-a-call-out.md)
- [A command waits for a park that nobody needs any more](parks-outlive-their-shortage.md)
- [A full host resets the requests that its sandboxes are serving](parks-reset-served-requests.md)
- [A capture cuts text that was pasted into a terminal](pasted-text-is-cut.md)
- [A pause drops a lookup that is under way](pause-drops-a-lookup.md)
- [A pause gave up on a sandbox for its size](pause-gives-up-for-size.md)
- [A pause and a resume hid a loss that somebody else had recovered](pause-hides-a-loss.md)
- [A pause by label missed the forks that were made during it](pause-misses-forks.md)
- [A pause by label succeeded while recovered rollouts ran on](pause-misses-recoveries.md)
- [A pause by label fails for the destroyed](pause-of-the-destroyed.md)
- [A pause was refused when others had filled the disk](pause-on-a-full-disk.md)
- [A pause shortened a wait on the wall clock, and that was scored](pause-shortens-a-wall-clock-wait.md)
- [Several pauses of one label took many minutes, and others' sandboxes expired](pauses-of-one-label.md)
- [A return to a periodic save reset a download, and that was scored](periodic-save-resets-connections.md)
- [A handle that was pickled while paused never heard of a loss](pickle-forgets-its-pause.md)
- [Input in pieces went on into an older state](pieces-across-a-loss.md)
- [A sandbox that had used up its quota of pipe buffers was lost](pipe-quota.md)
- [E2B's port proxy cut a piece out of a request's body](port-proxy-eats-a-body.md)
- [A request to a port ended an E2B sandbox's pause](port-request-ends-a-pause.md)
- [SWE-ReX gets a fault or a default limit as the agent's own failure](ports-carry-no-verdict.md)
- [An open `/proc` file of a process that had ended lost the sandbox](proc-files-of-the-dead.md)
- [/proc/PID/mem gave EIO](proc-mem.md)
- [The providers scored a kill at a limit that the task never set](providers-score-default-limits.md)
- [A proxy's 404 was taken for a missing pack](proxy-404.md)
- [E2B's port proxy drops parameters of a query](proxy-drops-parameters.md)
- [A janitor purged old versions that a restored backup needed](purge-after-a-restore.md)
- [A queued fork is admitted without room](queued-fork-admitted.md)
- [Status left two things out, and an import had one try](quiet-status.md)
- [`raise-level` succeeded at a gateway that had not been upgraded](raise-level-at-an-old-gateway.md)
- [Rare answers that differ after a restore](rare-answers-differ.md)
- [Six rare states lost the sandbox](rare-states-never-restore.md)
- [After a resume, the host killed a process that was within its memory limit](read-ahead-counts-twice.md)
- [Reading a file whose pack was missing never returned](read-of-a-missing-pack.md)
- [A reader that came while the host copied a file up mapped the old bytes](reader-during-a-fill.md)
- [A process whose first thread had exited kept reading a file's old bytes](reader-without-a-first-thread.md)
- [Many reads at once cost a host its sandboxes](reads-at-once.md)
- [After some 14,000 saves that each leave a new file, a running sandbox's saves and its next resume are `Invalid`](record-outgrows-its-limit.md)
- [After a restore, `recover` called a running sandbox lost](recover-after-a-restore.md)
- [A recovered trial lacked its sidecar, or diverged on the provider's own probe](recovered-trials-lack-their-start.md)
- [Recovery in Go and in Python had drifted apart](recovery-in-go.md)
- [A loop of recoveries never ends](recovery-loops.md)
- [A snapshot undoes the parent's `shutdown` of a connection that waits to be accepted](redial-forgets-shutdown.md)
- [A whiteout beneath what its layer has replaced acts on other files](redundant-whiteouts.md)
- [After one `SlowDown`, saves no longer wrote around a silent storage node](refusal-stops-renames.md)
- [The create that followed an import was refused for disk that was free](refused-after-an-import.md)
- [The command line dropped errors of its input](refused-input-is-dropped.md)
- [A debugger keeps its sandbox from being paused](refused-pauses.md)
- [Sandboxes expire while etcd's quota has their renewals refused](refused-renewals-use-up-lives.md)
- [A sibling whose labels changed while it was paused could not be written again, and failed others' changes](relabelled-sibling.md)
- [A relative timerfd of the wall clock kept a sandbox from being parked](relative-wall-clock-timerfd.md)
- [Egress takes port 53 from a sandbox](relay-takes-port-53.md)
- [Letting threads go was taken to be instant](release-of-threads.md)
- [What has lost its name can come back in the wrong place](removed-names-lead-elsewhere.md)
- [docker-py's `run(remove=True)` lost the end of the output](removed-under-its-reader.md)
- [Lives ended while their owners were trying to renew them, and others became a day](renewals-that-could-not-land.md)
- [A client's own repeat swallows a read's `Interrupted`](repeat-swallows-interrupted.md)
- [A repeated `create(compose=, key=)` destroyed the first call's sandbox](repeated-compose.md)
- [A repeated fork queues behind itself](repeated-fork-queues.md)
- [A repeated rollback hides a later loss](repeated-rollback-hides-a-loss.md)
- [`etcd.sh replace` erased a member that the quorum needed](replace-ends-the-quorum.md)
- [A replay squeezed files' times together](replay-and-file-times.md)
- [A replay misjudged a forked worker, the end of its event loop, and a hold](replay-and-its-own-process.md)
- [A replay that outlasted the time to live destroyed the rollout](replay-outlasts-its-sandbox.md)
- [A replay lets a later call overtake a cancelled command](replay-overtakes-a-cancelled-command.md)
- [A replay never returned after a command with a file as its input](replay-that-never-returns.md)
- [A replay waited for a poll's answer from before the save](replay-waits-for-a-saved-answer.md)
- [A replay trusted its history unless it saw a gap](replay-without-proof.md)
- [After a replay, an uploaded source looked older than what was built before it](replayed-upload-looks-old.md)
- [A host that missed one reply of etcd ended all its sandboxes](reply-lost-before-a-compaction.md)
- [`forkyard report` left out a dead host without naming it](report-hides-a-host.md)
- [A report silently lacks a host that has come back with an empty directory](report-hides-a-replaced-host.md)
- [The time of a cancelled request was paid back to the wrong commands, or never](resend-paid-back-later.md)
- [A service's request that is sent again uses up the program's own timer](resent-request-uses-up-a-timer.md)
- [After a pause, space that an open file had reserved was gone](reserved-space-is-lost.md)
- [A capture drops a connection that was reset before it was accepted](reset-before-accept.md)
- [We reset a command's outside connections, and its failure was scored](reset-connections.md)
- [A process's resident size counted pages twice while they were read ahead](resident-size-counts-twice.md)
- [A restore needed more processes than the sandbox had, so one near its limit was lost](restore-at-the-process-limit.md)
- [A restore could need more room than the sandbox's disk had](restore-needs-more-disk.md)
- [The documented restore of etcd and an older store never ended](restore-never-ends.md)
- [A restore gave each forked process its own copy, and was killed at the limit](restore-unshares-workers.md)
- [A restored etcd rolls paused sandboxes back in silence](restored-etcd.md)
- [A restored rollout of verifiers began afresh](restored-harness-is-refused.md)
- [A long command's result was thrown away as it ended](result-forgotten.md)
- [A command that its host had killed could be scored](result-outlives-a-loss.md)
- [Waiting commands kept a resume from being sent](resume-without-connection.md)
- [Sandboxes that calls resume from a busy store are marked as harmed](resumes-by-calls-mark-jobs.md)
- [Resumes gave a wrong answer about salvaged files](resumes-that-hide-a-loss.md)
- [`lost_calls` lists a retried call that was saved](retried-call-listed-as-lost.md)
- [Hosts' retries kept a busy store saturated](retries-saturate-a-busy-store.md)
- [A rollback that failed threw the sandbox's state away](rollback-after-files-alone.md)
- [A rollback that cannot restore beside egress has thrown the state away](rollback-beside-egress.md)
- [A repeated rollback hid a later loss](rollback-repeated-by-its-own-handle.md)
- [A rollback to a descendant's snapshot forgot keys](rollback-to-a-descendant.md)
- [Rollbacks fill etcd, and every host freezes](rollbacks-fill-etcd.md)
- [Root's write clears a setuid bit](root-clears-setuid.md)
- [A pack that has rotted under MinIO hangs its reader](rotten-pack-hangs-its-reader.md)
- [A run left its snapshot of an older sandbox behind](run-leaves-a-snapshot.md)
- [docker-py's `run` returns a part of the output when a gateway dies](run-returns-a-cut-log.md)
- [`resume(salvaged=True)` gave older files after its own client's resume by labels](salvage-after-own-resume.md)
- [A change to an inherited file with two names makes a salvage fail](salvage-and-hard-links.md)
- [A salvage dropped the mark of a job that a fault had harmed](salvage-drops-marks.md)
- [Keyed commands ran again on salvaged files](salvage-forgets-keys.md)
- [A salvage was given up at the first obstacle](salvage-given-up-too-soon.md)
- [A salvage put volumes back at their first paths, and forgot ended containers](salvage-moves-volumes-back.md)
- [A clone whose blocks have been shifted cannot be salvaged](salvage-of-a-shifted-clone.md)
- [After a salvage, `upload` follows the sandbox's own links](salvage-trusts-links.md)
- [A repeated pause waited minutes for one-byte reads from one slow storage disk](save-waits-for-a-slow-read.md)
- [A saved image was imported as a root file system](saved-image-as-a-root.md)
- [Damaged scratch ends a sandbox whose memory is in the store too](saved-memory-is-read-from-scratch.md)
- [Saves were acknowledged by another store than the one that had been checked](saves-at-a-wrong-endpoint.md)
- [`save_every` stopped for a job that polled its output](saves-stop-for-a-polling-job.md)
- [Stopping our scope ended the sandboxes' programs, and that was scored](scope-signals-programs.md)
- [A parked sandbox held more scratch than its bound](scratch-passes-its-bound.md)
- [With `replay_ignores`, a rollout's output took the trainer's memory](search-of-a-flood.md)
- [A second hold of the same sandboxes waited for all their saves](second-hold-waits.md)
- [Two offloads turned a buffer to zeros](second-userfaultfd.md)
- [A program under ThreadSanitizer cannot be saved with a System V segment](segment-under-sanitizer.md)
- [Through E2B, a separate verifier scored a trial that had met a fault](separate-verifier-through-e2b.md)
- [A malformed request to a service is tried again and again](service-bad-header-is-repeated.md)
- [Requests' headers to a service fill the daemon](service-heads-fill-the-daemon.md)
- [Processes outlived their command's timeout](session-outlives-its-timeout.md)
- [Seven small wrong answers of the SDK and the command line](seven-small-answers.md)
- [After a salvage a shell silently began afresh](shell-after-a-salvage.md)
- [A shell ran in `/` once its directory had gone, and forgot attributes and options](shell-loses-its-directory.md)
- [Any user could take over root's shell](shell-state-is-planted.md)
- [`/dev/.shm` lost attributes, and a directory there refused every capture](shm-attributes.md)
- [`shmdt` leaves most of a restored segment attached](shmdt-leaves-pieces.md)
- [A host that was cut off for 4 s held up a service's answer, and that was scored](short-cut-holds-up-an-answer.md)
- [On a busy host, a correct script of short programs timed out](short-programs-lose-time-unseen.md)
- [Reads that wait for more came back short](short-reads.md)
- [Short silences of lazyfs were overcharged, or missed](short-silence-overcharged.md)
- [Short stalls of a gateway use up a trial's time](short-stalls-of-a-gateway.md)
- [Our slowness ended as a timeout](short-stalls.md)
- [A writer never gets its SIGIO, and a terminal's reader gets one too many](sigio.md)
- [A signalfd in a shared epoll no longer wakes its process](signalfd-wakes-another.md)
- [A silent endpoint held a call for a minute](silent-endpoint.md)
- [In Python, a resume by label rolled rollouts back in silence](silent-resume.md)
- [Destroying paused siblings one by one, growing records, or a restore took etcd to `NOSPACE`](single-destroys-fill-etcd.md)
- [After a long stall, a job that had nothing to do interrupted the next command](sleeper-taken-for-busy.md)
- [Names that resolve on the host fail in a sandbox](slow-and-long-dns-answers.md)
- [A slow pause or resume let its own sandboxes expire](slow-batch-uses-up-lives.md)
- [A host is very slow before it refuses](slow-before-refusing.md)
- [A slow first write was called `Uncapturable`](slow-copy-uncapturable.md)
- [A starved E2B client raises its timeout before the gateway's excuse arrives](slow-e2b-client-misses-its-excuse.md)
- [One slowly growing command stops its siblings' commands](slow-grower-stops-siblings.md)
- [A grader that reads an inherited database is always `Interrupted`](slow-inherited-files.md)
- [A slow park used up a program's own timeout](slow-park-runs-the-clock.md)
- [A slow restore fired a command's own timeout](slow-restore.md)
- [A slow store was scored](slow-store.md)
- [Small answers that differ after a restore](small-answers-differ.md)
- [Small errors of the Python SDK](small-client-errors.md)
- [Slips of the command line and of `upload`](small-client-slips.md)
- [Compaction of 0.7 GiB of small files killed both janitors](small-files-exhaust-a-janitor.md)
- [Small things change in silence](small-silent-changes.md)
- [Three smaller faults of the clients](smaller-faults-of-clients.md)
- [Smaller ways to hurt a neighbour](smaller-holes.md)
- [Copying a smaller library over a loaded one made a pause impossible to resume](smaller-library-never-resumes.md)
- [verifiers' `snapshot=` dropped the limits that came with it](snapshot-drops-limits.md)
- [A snapshot expired while the store was away](snapshot-expires-without-the-store.md)
- [A later snapshot made our providers score a timeout that a pause had used up](snapshot-hides-a-pause.md)
- [After a restore, a handle forked another state](snapshot-id-given-again.md)
- [A snapshot's key gave a state that had been undone](snapshot-key-after-a-rollback.md)
- [A long snapshot uses up a running program's own timeout](snapshot-uses-up-a-timeout.md)
- [Many snapshots at once killed a host's daemon](snapshots-exhaust-a-host.md)
- [Snapshots expired while the roles had a mistyped bucket](snapshots-expire-on-a-wrong-bucket.md)
- [The file of a bound socket is a new one after a restore](socket-file-is-new.md)
- [Every socket belonged to root after a restore](socket-owner.md)
- [Siblings that write a byte to a sparse file fill their host's disk](sparse-copies-fill-the-disk.md)
- [Background jobs keep their weight while commands lose theirs](spinning-jobs-keep-their-weight.md)
- [A command that waited in `splice` on its stdout stopped its timeout, and every capture](splice-on-stdout.md)
- [A pipe that was filled by `splice` lost most of its bytes](spliced-pipe.md)
- [A stale copy runs when its host wakes](stale-copy-runs.md)
- [A restore ended a wait with the deadline of an earlier one](stale-deadline.md)
- [A warden that stood still acted on stale deadlines](stale-deadlines.md)
- [A stale hint makes a sandbox unreachable](stale-hint.md)
- [After a reboot, deploy/'s scripts can take one daemon for another, and so pass over one or stop the wrong one](stale-pid-files.md)
- [A stall could fail the first write to a mapped file](stall-fails-a-first-write.md)
- [Each stall of etcd of over 5 s begins the wait for a dead host again](stall-restarts-a-failover.md)
- [No role could start beside a full etcd, and nothing watched the size of etcd's file](start-at-nospace.md)
- [A job from `start` failed in a stall, and what it left was scored](started-job-in-a-stall.md)
- [Forks were admitted where their restores could not fit](starts-overfill-a-host.md)
- [Discards starved a page fault](starved-fault.md)
- [`cluster.sh stop` on all machines at once loses running sandboxes, and exits with 0](stop-on-all-machines.md)
- [A daemon that stood still for 7 s was killed](stopped-daemon.md)
- [A restore killed a stopped process whose group had a zombie](stopped-job-killed.md)
- [A stopped terminal or a full listen queue kept a sandbox from being paused](stopped-terminal-full-queue.md)
- [A gateway that stopped could cut an E2B command's stream before it had said why](stopping-gateway-cuts-its-last-words.md)
- [A stopping host killed processes for a full disk, or a store that refused some reads](stopping-host-blames-the-sandbox.md)
- [A stopping host gives up after two tries on a sandbox that cannot be captured](stopping-host-gives-up.md)
- [A running host saved into a store that the cluster had left, and `fsck` of a wrong store called everything missing](store-moved-under-a-host.md)
- [A sandbox expires while its resume or its save waits for the store](store-outage-uses-up-lives.md)
- [A host whose writes the store refuses looks healthy](store-refuses-writes.md)
- [The directory store acknowledged a pack whose write had failed](store-write-error.md)
- [Keep-alives and resends broke streams of events that were right](streams-that-readers-reject.md)
- [Sandboxes that could not be captured held up everybody else's pause](stubborn-captures-hold-up-pauses.md)
- [Stubs broke text relocations](stubs-and-relocations.md)
- [Stubs changed the processor's flags](stubs-change-flags.md)
- [Stubs were written into data that lies in the text](stubs-in-data.md)
- [A transfer that was half done swallows a reset](swallowed-reset.md)
- [A collection went on deleting after `gc --hold` had returned](sweep-under-a-hold.md)
- [A take-over let calls in before it had found compacted states](take-over-before-moves.md)
- [A full store cannot be taken over](take-over-of-a-full-store.md)
- [A slower janitor undid the take-over after a full stop](take-over-undone.md)
- [An E2B template whose start command was killed for memory was published](template-killed-for-memory.md)
- [A script that had just been written was "Text file busy"](text-file-busy.md)
- [A thaw could miss a thread, and nobody was told](thaw-misses-a-thread.md)
- [The first capture crashed a thread that waited next to a call site](thread-blocked-in-site.md)
- [A restore counts a timeout from its thread's last wake-up](timeout-from-last-wake.md)
- [A started command's timeout runs on while a `still_between_calls` sandbox is parked](timeout-runs-in-a-still-park.md)
- [A command that waited for a harmed job ended as E2B's own timeout](timeouts-of-harmed-commands.md)
- [A stopped timer was started by a restore, and two other kinds of timer lost the sandbox](timers.md)
- [Times and attributes change at a fork](times-and-attributes.md)
- [An `O_TMPFILE` that has had its name can be given another](tmpfile-linked-twice.md)
- [`download` joined two versions of a file](torn-download.md)
- [`truncate` turned a large inherited file into zeros](truncate-gives-zeros.md)
- [`docker rmi` of one commit deleted another](two-commits-one-id.md)
- [Two first writes and a seek stopped a sandbox for good](two-first-writes-deadlock.md)
- [`raise-level` succeeds beside an older gateway that shares its machine with a newer one](two-gateways-on-a-machine.md)
- [`etcd.sh` cannot mend two members that have lost their disks, if both start at once](two-lost-disks-of-etcd.md)
- [A UDP socket with a datagram and an error refuses every save](udp-data-and-error.md)
- [What waits in a UDP socket comes back changed, or not at all](udp-queue-differs.md)
- [The shared connection bounded neither headers nor open calls](unbounded-shared-connection.md)
- [Salvaged files were never checked, and taking missing ones cost the last save](unchecked-salvage.md)
- [A congested link killed a daemon whose sandboxes were frozen](unconfirmed-deadline.md)
- [A request that could never be decoded was repeated as an outage](undecodable-request.md)
- [A Unix socket with an error to report, or a locked file in flight, refuses every save](unix-socket-with-an-error.md)
- [A sandbox that was ended while it woke could leave a process that nothing could kill](unkillable-process.md)
- [What was failing or unknown was reported as healthy](unknown-shown-as-healthy.md)
- [An unlinked file keeps a link](unlinked-file.md)
- [Input that waits for its reader is taken for an outage](unread-input-is-an-outage.md)
- [A host whose log was not being read lost everything in an outage](unread-log.md)
- [An unread netlink reply kept a sandbox from being paused](unread-netlink-reply.md)
- [Go tests that hoped for their timing](unsteady-go-tests.md)
- [Python tests that hoped for their timing](unsteady-python-tests.md)
- [No watchdog saw a restore that never ended](unwatched-deadlock.md)
- [`forkyard up` deleted a directory called `env`](up-deletes-env.md)
- [Throughout the first run of `up`, an etcd that lost its data was taken for a new cluster](up-founds-twice.md)
- [An upgrade cost every sandbox its processes](upgrade-loses-processes.md)
- [A rollout decides what `upload` makes of the grader's tests](upload-meets-a-directory.md)
- [A pause was acknowledged without packs that had gone with the old store](upload-outlives-its-store.md)
- [`upload` made separate files of hard links](upload-splits-hard-links.md)
- [An upload wrote through the links that a sandbox had left](upload-through-links.md)
- [`upload` follows a rollout's link in a graft, or from before an upgrade](upload-trusts-old-links.md)
- [Go's uploads took a cut reader for a whole one, and an archive's first entry of a name won](uploads-that-end-wrongly.md)
- [A capture drops what follows an urgent byte on a connection that is not accepted](urgent-byte-before-accept.md)
- [A trial at its own limit had no reward, or too high a one](verifier-at-the-trials-own-limit.md)
- [Through E2B, verifiers and Inspect scored a program that we had interrupted](verifiers-reads-on.md)
- [verifiers scored a rollout whose timeout a pause had used up](verifiers-scores-a-pause.md)
- [verifiers scored a timeout that the cluster had used up](verifiers-scores-the-clusters-time.md)
- [The purge took a needed pack's last copy, and two kinds of lifecycle rule were misread](versions-and-rules.md)
- [vmsplice kept evicted base pages alive](vmsplice-pins-bases.md)
- [Calls that waited for a hold took etcd down](waiting-calls-flood-etcd.md)
- [A parked sandbox with a full disk and an unlinked file could not wake](wake-on-a-full-disk.md)
- [A sandbox that was waking when its daemon crashed had no files salvaged](waking-sandbox-is-not-salvaged.md)
- [A pause fired timeouts on the wall clock](wall-clock-timeouts.md)
- [A recursive E2B watch dies when a directory becomes a file](watch-and-a-replaced-directory.md)
- [An inotify watch was taken for one on a file of another file system](watch-on-another-file-system.md)
- [A watch on a removed directory that was still in use kept a sandbox from being saved](watch-on-removed-directory.md)
- [A watch reports a name of ours for a file that was unlinked and replaced](watch-sees-our-name.md)
- [An open E2B watch undid an acknowledged pause](watch-undoes-a-pause.md)
- [Watchers heard nothing of a rollout's files, or had its grade refused](watchers-miss-grafts.md)
- [A watch in /sys refused every save, and a blocked timer's signals multiplied](watches-and-ticks.md)
- [WebSockets outlived their clients](websockets-outlive-clients.md)
- [Whose kill it was is guessed](whose-kill.md)
- [`MADV_WIPEONFORK` failed on a locked page that could not be read](wipe-of-a-locked-guard.md)
- [After a move, workers can pass the memory limit](workers-pass-the-limit.md)
- [Forked workers use up the daemon's descriptors](workers-use-up-descriptors.md)
- [Writes that waited for the store piled up in the daemon](writes-that-wait.md)
- [A janitor with the wrong store lifts the capacity](wrong-janitor-lifts-the-capacity.md)
- [A host with the wrong store acknowledged saves into it](wrong-store.md)
- [After a pause, the memory limit killed a small command in place of the process with the shared memory](wrong-victim-beside-shared-memory.md)
- [A YAML mapping that merges itself costs a gateway seconds](yaml-merges-itself.md)
