# A queued fork is admitted without room

**Ids:** PR-3. **Found by** the review of 20b9ba7.

**How it showed.** A queued fork of over 32 is admitted where there is no room.

**Cause.** A reservation lapses after 30 s, and its room is granted to the next group of the same fork. `Host.Start` never asks whether its reservation still holds.

**Fix.** A fork must get all its room within half of a reservation's life. Otherwise it gives back what it has and begins again, in the same place in the queues.
`Start` also admits afresh when it does not hold the reservation, as for a retry. If there is no room it hands the children back, and the gateway finds room elsewhere or undoes the fork.

**Test.** `TestAForkHoldsNoRoomForLongerThanItIsKept` in [internal/gateway/detour_test.go](../../internal/gateway/detour_test.go), and `TestAQueuedForkIsNotAdmittedBeyondTheHostsRoom` in `make known`, which failed without the fix.

**Cost.** A queued fork asks again every 15 s, and a later one can pass it at that moment.

**Attempts to break it.** An independent review tried a queued fork of three groups, against a fake host with room for one group, whose reservations lapse and are
granted again. It held: the fork was refused when its time was up.
