# A repeated fork queues behind itself

**Ids:** PR-12. It is open.

**How it shows.** A fork that is repeated queues for the room that its own children have.

**Cause.** `gateway/fork.go` reserves before anything looks for the key.

**Test.** Expected to fail:
- `TestARepeatedForkDoesNotQueueForRoomThatItHas` in [test/bugs/room_test.go](../test/bugs/room_test.go), run by `make known`

**Fix.** None has been tried yet.
