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

## E2B's own tests

E2B's own tests were run from outside this repository on 2027-01-04, from e2b-dev/E2B at b8029973a (SDKs 2.45), against
`forkyard up --hosts 2` shortly before 9156e06, and not since. Their suites include unit tests that reach no server.

| Suite | Passed | Failed | |
|---|---|---|---|
| Python: `sandbox_sync`, `api_sync`, `sandbox_async`, `api_async`, `shared/git` | 341 | 8 | 97.7% |
| JavaScript: `tests/sandbox`, `tests/api` | 255 | 3 | 98.8% |

| Failed | Python | JavaScript | Why |
|---|---|---|---|
| `pause_filesystem_only`, `auto_pause_filesystem_only_reboots` | 4 | 2 | Not supported. |
| `watch_iterated`, `watch_recursive_directory_changes` (sync) | 2 | | They expect three events for a new file. We report two. |
| `connect_sets_stable_host_routing_headers`, `file URLs use direct sandbox host` | 2 | 1 | They expect E2B's own address, which `E2B_SANDBOX_URL` replaces. |

Left out, as they need the internet or wildcard TLS: the `host`, `internet_access` and `network` files, waking on an
HTTP request, and JavaScript's "pause and resume a sandbox with http server". Also left out are five JavaScript files
that talk only to a mock of E2B's address (`abortSignal`, `egressProxy`, `iam`, `lifecycleRequest`, `networkTransform`).

Of the Python template tests, `test_build`, `test_background_build`, `test_exists` and `methods/` were run with their
Ubuntu image replaced by our base image on a local registry: 17 of 21 passed. Three failed on that very replacement, and
one expects E2B's wording for an unknown user. The other template tests were not run.
