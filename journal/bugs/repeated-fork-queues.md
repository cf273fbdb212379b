# A repeated fork queues behind itself

**Ids:** PR-12. **Found by** the review of 20b9ba7.

**How it showed.** A fork that is repeated queues for the room that its own children have.

**Cause.** `gateway/fork.go` reserves before anything looks for the key.

**Fix.** A fork looks for its key before it queues, and again in each round of 15 s.

**Test.** `TestARepeatedForkDoesNotQueue` in [internal/gateway/detour_test.go](../../internal/gateway/detour_test.go), and `TestARepeatedForkDoesNotQueueForRoomThatItHas` in `make known`, which failed without the fix.

**Cost.** One read for each round of a fork that queues.

**Attempts to break it.** An independent review tried four forks with one key at once, against fake hosts that grant room only once. It held: all four returned the
same two children at once.
