# The manual, in the field's words

**The problem.** The documents of 0.2.0 had about 80 terms of their own, 294 bug ids and 220 links into the journal. Earlier limits on words had been met by compressing sentences,
so the pages were short and could not be read. No page said "copy-on-write", and none showed a new user how to train, or how to restart a trainer.

**Options.**

| Option | Outcome |
|---|---|
| Folders for concepts, guides and reference | Not chosen. Errors of released binaries and about 60 comments name pages such as `docs/harbor.md`, and would lead nowhere. The README's table gives the grouping instead. |
| Cut docs/ to 16,000 words | Missed. The reference is mostly limits that still hold, and whole sentences are longer than the compressed ones. What went was figures of earlier builds, accounts of checks, and the estimator's thresholds. |
| Drop the bugs that need a contrived program | Not chosen, as each is a limit that holds. They have a page of their own, which a new user need not open. |
| Keep the glossary | Not chosen. The manual defines its few terms on the page of concepts. The code's own names are a table at the end of ARCHITECTURE.md, since comments and this journal still use them. |

**What stayed.** Public names did, such as `graft`, `salvaged`, `hold`, `mark/N` and the metrics' labels. So did "failed on trial", which the documents of 0.2.0 quote.

**The tests.** `test_manual.py` runs the guides' blocks as they are written, including a cluster with a real etcd and mutual TLS that is backed up, wiped and restored. For that, `deploy/etcd.sh build` now builds `etcdutl` too.
The steps with systemd and `aws s3 sync` are not run there. `test_train.py` has the example signal itself just after an answer and before its checkpoint, which is the window that idempotency keys cover, so it depends on no timing.

## A trial by an outsider
A model that had read no source followed the guides of 2b7b2049, with the unpacked .deb and the wheel, outside the checkout. It had also read the other pages of docs/ and some of this journal.
The cluster had three etcd members, two gateways, two janitors and three hosts of 4 GiB, with mutual TLS and one MinIO server. All ran on loopback addresses, and shared two cores of a machine whose load reached 190, so the times mean nothing.
The guides' blocks ran as written, but for their ports. The systemd units were not used.

| Step | Result |
|---|---|
| `make release`, `doctor`, and steps 3 to 7 of the guide to deploying | All worked. |
| `forkyard bench smoke` | 88 rollouts were correct, with no wrong answer in 923 and no `Interrupted`. |
| The guides to training and preemption, and SIGTERM for `examples/train.py` | All worked. The trainer paused 16 sandboxes in its third step. |
| A stop and start of the whole cluster | A background process survived. |
| A backup; then etcd and the hosts' disks erased, and a restore into a new bucket with `aws s3 sync` | The process survived again, and `fsck` was clean. The trainer started its 8 unfinished rollouts again, and finished all its steps. |
| `forkyard bench weight --tasks 2`, while a release was compiled on the same cores | **Failed.** 7 commands were `Interrupted`, and the four reasons that it printed were that the store had not answered for over a second. All 52 rollouts and 1,976 answers were right. |
| The same on another seed, with the .deb of 0.3.0 and no compiler | Passed, with 52 rollouts, 2,442 answers and no `Interrupted`. So the first run probably starved MinIO, which was not shown. |
| The README's example, and a backup and restore with `forkyard up` | All worked. |

| What was false or missing | Now |
|---|---|
| A build that knows its commit gave the image the tag `0.3.0+COMMIT`, which is not a valid tag. Our machines build with `-buildvcs=false`, and the chart's test names its own image, so nothing had noticed. | The tag has `_`. The parser of go-containerregistry refuses the first and accepts the second. No test guards this. |
| No page said how to install the wheel, which Python it needs, or that `make release` needs micromamba. The .deb had the guide to `examples/train.py`, but not that file. | The guide says so, and the .deb has the file. |
| The guide to deploying did not say that a release has no etcd, on which machines step 5 runs, or how roles learn of the store, as no command names it. | It does. |
| `aws s3 sync` failed with `NoSuchBucket`, and no step gave the roles the new bucket. | Both are in step 3 of the restore. |
| "The first resumes wait for the hosts' lease plus 8 s." The first one ended about 13 s after etcd was started. The length of a lease is [read from the store](long-lease.md), and a backup does not copy that. | It is an upper bound. Step 1 warns that only the operator can make sure that the old hosts have stopped. |
| After the restore, `status` listed each host twice, and named three dead hosts as problems for under a minute. Paused rollouts raised `SandboxLost`. | The guide says both. |
| "3 of 88 would have passed the default max_lost" could mean that 3 had exceeded it. | The report says "stayed within". |
| The benchmark's page did not say which cluster it uses, or that it needs `base`. The README's example left 17 sandboxes behind. | Both pages say so. |
| `COPY` was said to need `tar` on "the previous release", which had meant 0.1.0. | That sentence is gone. |

## What the tests found
- The guide first gave clients an `https://` URL. A gateway that listens on loopback serves no TLS, even with keys, and no page had said so.
- **MN-1, fixed.** With two copies of the test at once, both restored clusters chose port 7780, and one gateway could not bind it. `up` reserved its port with a socket that is bound but not listening, and a second `up` could do the same
  until the first gateway listens. The guide now asks for a free port. A reservation now also binds an abstract Unix name for its address, which only one process of that network can have.
  Leaving `SO_REUSEADDR` off would have refused a restart while connections were in `TIME_WAIT`. The test is `TestAReservedPortIsForTheGatewayAlone`.
