# A replay that outlasted the time to live destroyed the rollout

**Found by** the check of 8c5bf625 on leases, among its smaller faults.

**How it showed.** A trainer gave a sandbox a short `ttl`, and renewed it at each turn. `recover(replay=True)` then took longer than that, and raised `NotFound`. Both the old sandbox and the new one were gone.

**Cause.** The new sandbox inherits the time to live, and its owner has no handle to renew it with until the replay has ended.

**Fix.** Both clients renew it during the replay, three times in each time to live. A client that dies renews nothing, so its sandbox still expires.

**Cost.** One write to etcd for each renewal. A replay that is shorter than a third of the time to live makes none.

**Tests.** `test_a_replay_outlasts_the_time_to_live` and `TestAReplayOutlastsTheTimeToLive`.
