# What was failing or unknown was reported as healthy

**Ids:** OP-5, OP-9, OP-14, OT-14. Independent checks of afa1f0ce found them.

| | How it showed | Cause | Fix |
|---|---|---|---|
| OP-5 | The first janitor was denied writes. Nothing was collected, and nothing reported that. | Only two of a janitor's tasks could be a problem. | Each is a chore. One that is denied, or fails three times in a row, shows in `status`, the janitor's `/healthz` and `forkyard_janitor_problems`. Another janitor then takes over, and this one goes on trying until it succeeds. |
| OP-9 | A gateway's `/healthz` was "ok" with no janitor and no store. | It failed only if a janitor said that the store was away. | It also fails while none runs. |
| OP-14 | A host with a wrong `--advertise` was live, with no problem. | Failed calls to it were dropped. | A gateway follows up a ping that fails. After 5 s that is one of the host's problems, in `status` and the metrics. |
| OT-14 | A new host whose writes were all denied was healthy, and got sandboxes. | Its only write, the enrolment, went round what notes denials. | It goes through that. |

**Cost.** One ping a second for each host that cannot be reached. A gateway pings eight hosts a second at random, so among 400 it takes about a minute to come upon one.

**Test.** `TestAJanitorThatMayNotWriteSaysSoAndGivesWay`, `TestAGatewayWithNoJanitorIsNotHealthy`, `TestANewHostWhoseWritesAreDeniedSaysSo` and `TestAHostThatRenewsAndCannotBeReachedIsAProblem`. Each failed without its fix.
