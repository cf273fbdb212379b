# What is left to try

## First
- One run of `scripts/host-rig.sh slow 7731` had [100 interrupted commands](write-behind.md) on its faster disk. A second run, alone and without two unlanded changes, had none. Run it with those, and read the reasons.
- The failures on [400 hosts](runs/forty-hosts.md#then-400-hosts), and the two unexplained finds of [the last check](runs/check-of-0fe06602.md).
- `TestDoctorFromABusyShell` still fails with its guest held to one core, also with tries of 4 s at a lone etcd (one run, on a core that was shared at first).

## Built, but not in the tree
These commits are in the history through merges that changed no file. So cherry-pick them: a merge would bring nothing.

| Commits | What | What it still needs |
|---|---|---|
| 81fc0d1b, 65aa4b68, 85476646, 17edb08b, in that order | [A command looks up no file of sysfs](tails-of-a-full-host.md#the-lock-is-that-of-sysfs), which all but removes the queue for the kernel's network lock. | It was not compiled after the last commit. `make budgets`, and three alternating pairs on a calm machine. |
| 16bd7dc9, a7da6561 | A rig for what a dead host costs the other rollouts, and a build to compare it with. | It has never been timed. |
| 1833622c | [Cloned files](cloned-files.md) on XFS: a first write into 512 MiB takes 24 ms in place of 233. | The copy-up, full-disk and fault tests on XFS, and a capture that skips shared blocks. A salvage needs a cut copy-up to read as the inherited file. |
| Up to ea9ee6b6 | Commands that wait for the disk give way, and files in use are dropped later. | The tests of pressure and of the full host. |
| f026657b to 7f1dd700 | Two fixes for SLOW-1, and their journal entry. | The fault tests. A read that is lost twice takes 31 s in place of 2. |
| 56698ba3 to c3357680 | Cheaper polling of idle sandboxes. | Its gain is unmeasured. |
| 746acafb | A restore fills unlinked and shared files side by side, for a browser's fork. | It compiles, and has never run. |
| e76c9990, 516374d8 | Switches that measure each step of a cold resume, and of the pager. | For the first, a run on an idle machine. |

## Starts
- [cold-resume.md](cold-resume.md) says what each idea could gain. The largest is a restore beside the fork's commit. The lean command and the short stop are not built.
- One notice at `exec` in place of two might cost 0.5 ms. Only a shared file of patched pages would reach 0.3. A start on a kernel that lets only a tracer write code is untimed.
- A first write to a file that anybody has open stops all threads. About one `git status` in five is cold, and we do not know why.
- `make random` has an unexplained hang, and `make parity` four unlisted differences ([the check](runs/check-of-0fe06602.md)). A whole `make torture` and most of ZDTM have not run on the new restorer.

## The full host
- The host collapses when it touches its hard limit. Just before, writes fall from about 520 MiB/s to 400 with cores idle. Measure the disk's sustained writes, and how long a write holds its turn.
- Six runs of a26efc57 were no better than one of ca21a902, so a regression is not excluded. The heap is 3.0 to 3.4 GiB in a pause, and was 2.6.
- Not begun: kernel memory, finished families, the warm resume, the idle fork, the slow disk, and loads past capacity.

## Scale
- Before 400 hosts, find why the calm hold on [40](runs/forty-hosts.md) is five times slower than it was. Compare with 4cffd5c6 on four cores at full density, and profile the hold. Four hosts of 4 GiB overcommit a machine of 16.
- SLOW-1: a host has one witness in flight, and a retry keeps its name. Race a late one against a new name.
- A pause's second listing reads every family again. It could pass over those whose every member it has seen.
- The first calls after a resume by label are slow, and a pause across a killed leader has not ended on the code as it is: see [three-members.md](runs/three-members.md).
- A lone destroy still reads its record at the gateway, which has its route. `deploy/etcd.sh` lacks `--listen-client-http-urls`.
- A gateway that has had no fork for 5 s hears of a delay up to 250 ms after its next, which can cost a pause by label a round. A pause waits behind its sandbox's queued snapshot.
- [The long run](runs/long-run.md) did not level off.

## Failures
- A host keeps its sandboxes only if it returns before its fence. A killed warden costs 13 s, and nothing is salvaged.
- Saves still wait 6 to 10 s for a silent storage node. The clients' ten minutes of patience have met only a set clock.
- `save_every` has not run on `weight` or Ceph. Services have SV-1, take a half-close as a close, and have reached no HTTPS server in a test.

## Clouds and trainers
- The chart has run on one node, with cgroup v1, and has no etcd. A mistyped bucket is created. Each host lists every image each 10 s.
- Not run: real Ray, prime-rl, Terminal-Bench, Harbor after 0.26, and `scripts/trainer-costs.py`. verifiers 0.4 through E2B no longer has a test.

## The house and the promises
- Nine types have over 60 methods, and the documents are over their budget.
- P97 to P101 have no planted bugs, and P102 and P103 no scene.
