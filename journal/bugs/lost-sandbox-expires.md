# A lost sandbox expires while its owner can neither renew nor resume it

**Ids:** WO-3. An independent check found it.

**How it showed.** A sandbox had 30 s to live, and its host was killed. A renewal that was sent 5 s before the end waited for the failover, and was `NotFound`.
With no other host to take it, one that was renewed every 3 s got `SandboxLost`, and its waiting resume ended as `NotFound`. With time to spare and a second host it came back. That breaks P4 and P25.

**Cause.** An update of a sandbox that is not paused went through its host (`gateway/records.go`). `Expire` (`ledger/sweep.go`) made no allowance for a dead host, and spared only paused sandboxes while the cluster has none.
By reading, the same happens when the hosts are cut off from etcd and the janitor is not, and to a sandbox of which a stopping host has saved only the files.

**Fix.**
- A renewal [no longer needs the host](store-outage-uses-up-lives.md), so it succeeds while the host is only silent.
- Once the host is marked dead or the sandbox has failed, a renewal still fails. But first the gateway starts afresh the time to live that the sandbox had, if half of that has gone (`keepLost`). It applies nothing of the request, and shortens no life.
- `Expire` spares a lost sandbox as it does a displaced one: until the cluster has had hosts for its time to live, or for an hour.

**Tests.** `TestARenewalOfALostSandboxSaysSoAndKeepsIt` (gateway) and `TestALostSandboxOutlastsTheAbsenceOfHosts` (janitor) fail without the fix, and check that the life ends afterwards.
The check's cases in [test_janitor.py](../../sdk/python/tests/bugs/test_janitor.py) now pass, under `make known`.

**Cost.** A lost sandbox stays for as long as its owner renews it, and up to an hour longer after a janitor has started.

**Limit.** A renewal that meets a dead host waits for its fence, which takes about 6 s. A time to live that is shorter can end meanwhile.

**Attempts to break it.** An independent check killed a host under sandboxes that were being renewed, and each that was lost came back with a saved state.
With the next host 150 ms from etcd, four failing renewals a second kept a resume from claiming the sandbox until they stopped, as `keepLost` writes each time (YO-2); before the fix it took 0.9 s. That is fixed.
The allowance in `Expire` for lost sandboxes was only read, and so was this: E2B's `set_timeout` refuses a lost sandbox before it reaches `keepLost`.

**Attempts to break it, after the fix of YO-2.** An independent check reran the three cases of WO-3, and each kept its saved state. Under four failing renewals a second, the resume of a lost sandbox took 1.0 s.
The limit of half a life in `keepLost` was otherwise only read.

[One rule](../expiry.md) has since replaced this fix and its test in the janitor: a lost sandbox is kept for a day past its time.
