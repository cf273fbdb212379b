# An E2B layer with no state and no agent

**Problem.** RL frameworks speak E2B's protocol. It assumes an agent inside each sandbox (envd) and a database behind
the API. We have neither: our init is a few pages of code, an idle fork must stay under 2 MiB, and gateways own nothing.

**Choice.** The layer is a client of our public API, on a loopback port of its own gateway. That costs one more hop,
which we have not measured. In return it gets the same checks, keys and retries as any client, and cannot break a rule.
Each thing that E2B remembers had to find a home:

| What | Where | Turned down, without being built |
|---|---|---|
| The generation that a client saw | In its signed access token | Accepting any: state could go backwards unnoticed (rule 6). |
| Watches | A comparison of listings; a polled watcher's last listing is a file in the sandbox | An inotify helper: one more process to capture, in images that may have nothing to run it with. |
| Builds, uploads and logs | Files in one helper sandbox for each template; `flock` there merges equal builds | New etcd records: uploads do not fit, and only the ledger may touch etcd. Gateway memory: a build is five or more requests. |
| Which sandbox a signed URL is for | Tried against the gateway's cache of 20,000 recent tokens | Scanning all sandboxes for a caller who has shown no key. |

Two things could not be done from outside, and were added to the API: pausing on expiry, and file metadata.

**Result.** On their first run E2B's own Python tests passed 337 of 349. Reading `/proc` files and matching the wording
of one error brought that to 341; JavaScript passes 255 of 258. docs/e2b.md has every exception. Two failures are the
price of comparing listings: envd reports a third event for each new file, probably its own `chown`, and we do not invent it.

**Wrong guesses.** We expected a descriptor in flight on a socket to make a pause fail, and used it to test that a
failed save is not "already paused". The pause succeeded; the test now uses a traced process. We expected every `tar`
to read a gzipped archive; BusyBox's did not, so the gateway decompresses.
