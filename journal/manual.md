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

## What the tests found
- The guide first gave clients an `https://` URL. A gateway that listens on loopback serves no TLS, even with keys, and no page had said so.
- **MN-1, fixed.** With two copies of the test at once, both restored clusters chose port 7780, and one gateway could not bind it. `up` reserved its port with a socket that is bound but not listening, and a second `up` could do the same
  until the first gateway listens. The guide now asks for a free port. A reservation now also binds an abstract Unix name for its address, which only one process of that network can have.
  Leaving `SO_REUSEADDR` off would have refused a restart while connections were in `TIME_WAIT`. The test is `TestAReservedPortIsForTheGatewayAlone`.
