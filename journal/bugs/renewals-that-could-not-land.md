# Lives ended while their owners were trying to renew them, and others became a day

**Ids:** RC-3, SG-5, SG-6, SG-3. The independent check of afa1f0ce found them.

| | How it showed | Cause | Fix |
|---|---|---|---|
| RC-3, SG-5 | A sandbox that was being renewed, and a live trainer's run, were removed while all gateways were down. | A janitor discounted only etcd's outages. | Each gateway that takes calls puts one key all the time. A janitor's clock runs only while that changes. |
| SG-6 | A renewal reached a gateway in time, and the sandbox expired. | `Update` waited for a suspected host before it wrote. | It writes the time to live first, and then waits to report any loss. |
| SG-3 | A time to live that ended during a suspicion became a day. | Expiry took a suspected host for a lost one. | A sandbox lapses only once its host is fenced. Calls wait during a suspicion, so that time is given back. |

**Cost.** Each gateway writes to etcd 2.5 times a second, and each janitor reads twice more. Nothing expires, and no run is paused, while no gateway runs.
As in an outage of etcd, the first 2 s still count. Gateways of earlier releases put no key: a cluster that has had only those counts as before, and one that goes back to them expires nothing until its janitors go back too.
An owner who is alone cut off from gateways that work still looks like one who has gone.

**Test.** `TestNoLifeEndsWhileNoGatewayRuns`, `TestARenewalIsWrittenWhileItsHostIsSuspected` and `TestALifeThatEndsDuringASuspicionDoesNotBecomeADay`. Each failed without its fix.
