# Checks of 81adfa8a

Three models that had not written the code checked the core (RD), the clients and connectors (CY), and the operator's tools and storage (OU), on one busy machine.
Each has an entry in [bugs](../bugs/README.md), and what is left of them is in the known issues. Their scripts were lost before the fixes were made, so each test was written from its line below, and no script was run again. CY-1, CY-19 and CY-20 are also RD-3, RD-6 and RD-5.

Each passes with its trigger left out. No real Docker or E2B was run beside them. A record of about 10,800 entries under 278 faults found none of them.

- **CY-1:** a gateway's outage starves a command of its stdin, and its timeout is scored.
- **CY-2:** a preemption uses up `docker stop`'s grace, and the kill is the exit code.
- **CY-3:** a container's exit code and state change when its command log overflows.
- **CY-4:** `docker rmi` of one commit's name deletes another commit of the same paused container.
- **CY-5:** a key with empty stdin returns the result of other input (SD-8 again).
- **CY-6:** a commit's old main process runs for a moment in every new container, and changes its files.
- **CY-7:** an image with two tags is listed twice with one of them.
- **CY-8:** `docker pause` of an exited container succeeds, and then `wait` hangs and `logs` is refused.
- **CY-9:** the providers score a kill at the default memory limit if the command then times out (CN-10, during a command).
- **CY-10:** Inspect's `exec_remote(timeout=)` is used up by a pause, and that is scored.
- **CY-11:** through Docker's API, our default limits on disk and processes are plain exit codes (CN-10's mistake elsewhere).
- **CY-12:** a job whose output was read only up to "ready" stands still, and the next command is scored (CN-15 with no fault).
- **CY-13:** one request to a port ends an E2B sandbox's pause, and its timeout then destroys it.
- **CY-14:** `docker run --rm` exits with 0 and cut output if its reader is a minute behind.
- **CY-15:** a Docker attach loses output that is written just after it was answered.
- **CY-16:** `docker stop` ignores the StopSignal of a pulled or committed image.
- **CY-17:** the CLI's `docker attach` never attaches.
- **CY-18:** a job fails in a stall, and what it left is scored (SD-20 again, by four triggers).
- **CY-19:** after a salvage a shell runs in `/` with no variables, and does not say so (SD-7's symptom).
- **CY-20:** a gateway's crash lets a shell's waiting script go early, and the running one's changes are dropped with exit 0.
- **CY-21:** afa1f0ce's SDK repeats keyed input that the new SDK has begun.
- **CY-22:** `docker run ID` and `docker tag ID` take another worker's image.
- **CY-23:** `docker run` exits with 0 and cut output if its gateway stops while its reader is behind.
- **CY-24:** three of clients.md's smaller faults still show, and are not listed as open.
- **CY-25:** E2B's create from TEMPLATE:BUILD_ID starts another build while a tag is being moved.
- **CY-26:** a stall that begins just after a call leaves no mark for the job that it fails; Harbor scores 0.
- **CY-27:** a slow park runs a started command's clock, and its own timeout is scored.
- **CY-28:** a container's log is gone four minutes after its end, and not ten.
- **CY-29:** the commit of an exited container that was preempted brings its daemons back.
- **CY-30:** of two Docker creates with one name, both are told that it is in use, and none exists.
- **CY-31:** after a drain, a container that is watched by `docker ps` is Up and never ends.
- **OU-1:** after the janitors crash, `/healthz` is "ok" and the store is "reachable".
- **OU-2:** a graft between a restore and its `fsck` commits a snapshot whose packs are gone.
- **OU-3:** a drill's `fsck` is answered by the real cluster's janitor, and passes a broken backup.
- **OU-4:** a compaction during the store's backup loses untouched saves from that backup.
- **OU-5:** a drill that was objected to takes the real bucket when the real etcd stalls for 12 s.
- **OU-6:** after an outage of gateways, an outage of the store counts towards a life, and the sandbox is destroyed.
- **OU-7:** with the store's disk or quota full, creates are admitted and everything reports health.
- **OU-8:** a store that answers everything after 65 s is never heard, and its readers are lost.
- **OU-9:** a janitor that outlives a restore removes a live trainer's run at once, before `fsck`.
- **OU-10:** a slow pause of over 512 sandboxes on a host lets the rest expire, and then succeeds.
- **OU-11:** a bucket over its quota cannot be collected, so it stays full.
- **OU-12:** `fsck` does not check salvaged files, and taking a missing salvage throws away an intact pause.
- **OU-13:** time in which the store is away counts towards a life, unless that host happens to be reading.
- **OU-14:** a slow resume of a job destroys the sandboxes that came back first, and reports them as resumed.
- **OU-15:** with one of its two endpoints on the wrong store, a host acknowledges saves there.
- **OU-16:** a store that restarts on an earlier copy gets the pauses that were waiting for it.
- **OU-17:** with etcd at `NOSPACE`, the gateway's and the janitor's `/healthz` are "ok".
- **OU-18:** after a janitor's restart, lives end up to a twentieth late.
- **OU-19:** a host whose writes fail with anything but 403 reports health, and is given sandboxes.
- **RD-1:** The manual's clean grader (`files=`) scores a background job that a fault has harmed.
- **RD-2:** After a drain, a snapshot for `files=`, `commands()`, `kill` and a port connection do not wait for jobs, so a correct rollout scores 0.
- **RD-3:** A command that waits for its streamed stdin while a gateway is away is `CommandTimeout`, which is scored.
- **RD-4:** `start()` and at once `wait()` is `LimitExceeded` ("score it") if the gateways are away in between.
- **RD-5:** A gateway's restart ends a shell's turn: the next script runs early, and the first one's changes are dropped.
- **RD-6:** After `resume(salvaged=True)` a shell silently starts afresh in `/`, without its variables.
- **RD-7:** A rollback to a descendant's snapshot forgets the keys of commands that it has not undone, so they run twice.
- **RD-8:** A keyed replay after four minutes is `Interrupted`, though a key gives the first outcome for ten.
- **RD-9:** A `remove` that was answered `NotFound` lands later, through a handle, and deletes a newer file.
- **RD-10:** After a drain no call waits for background jobs, if an `exec` was cancelled in the minute before.
- **RD-11:** `save_every` stops until the next call, with no warning, if a save finds a started job polling its output.
- **RD-12:** A handle that is pickled between its pause and its resume never hears of a loss.
- **RD-13:** A host that is cut off for 4 s holds up a service's answer, and the timeout is scored.
- **RD-14:** After a pause or a park, the memory limit kills a small command in place of the process with the shared memory.
- **RD-15:** A snapshot that is taken inside `yard.run`, of a sandbox from before it, stays for ever.
- **RD-16:** `exec(snapshot=True)` whose snapshot fails uses up a harmed job's `Interrupted`.
- **RD-17:** After a rollback `exec(key=K)` runs anew, but `snapshot(key=K)` returns the undone turn's snapshot.
- **RD-18:** A resume of a lost sandbox that does not succeed leaves it "paused", with a hold that had long ended.
- **RD-19:** Two gaps in the checks of a key that is used for another request.
- **RD-20:** A write or a command by id alone that was answered as done lands again after a rollback.
- **RD-21:** A parked job whose timer only the kernel's TCP has stands still until the next call.
