# Real projects beside a container

**Problem.** `weight` has 2,000 files and one Python process. It hid that a branch makes `git status` seven times slower, and that a browser takes a second to fork.

**Choices.** Right answers come from the container, not from a model: no model predicts `tsc`. A rollout takes the same turn after its fork, its branch and its
cold resume, so one row shows what each costs a call. The ratio counts the fork, snapshot, branch and resume, though the container has none, because a trainer waits for them.
The container's servers are started and warmed off the clock. That gives up a fork's one advantage, and makes the bar hard for `database` and `browser`, whose turns are short.

The image is built in a chroot on the driver's machine, since the container needs the same files there. Mounting the machine's `/etc/ssl/certs` read-only
for that failed: PostgreSQL's package writes a certificate into it.

**First figures,** of b26c0424: one run, groups of 3, on 3 cores of a busy machine, with a directory as the store. All 216 answers were right.

| | Ratio | The calls alone | Worst call, ms: after the fork; branch; resume (container) |
|---|---|---|---|
| `django` | 2.52 | 2.48 | `git status`: 950; 1,894; 2,078 (100) |
| `zod` | 1.39 | 1.38 | `tsc`: 12,642; 9,062; 11,233 (7,700) |
| `ripgrep` | 2.11 | 1.91 | `cargo test`: 6,251; 8,855; 5,722 (3,700) |
| `database` | 3.20 | 2.27 | update: 487; 395; 814 (82) |
| `browser` | 4.10 | 2.30 | update: 754; 1,032; 906 (99) |

The update is each turn's first write to a table of about 65 MB, so its time is probably the overlay's copy. The browser's fork took 1.1 s, its snapshot 2.2 and its resume 1.8.
