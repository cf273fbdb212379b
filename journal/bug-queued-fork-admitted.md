# A queued fork is admitted without room

**Ids:** PR-3. It is open.

**How it shows.** A queued fork of over 32 is admitted where there is no room.

**Cause.** A reservation lapses after 30 s, and its room is granted to the next group of the same fork. `Host.Start` never asks whether its reservation still holds.

**Test.** Expected to fail:
- `TestAQueuedForkIsNotAdmittedBeyondTheHostsRoom` in [test/bugs/room_test.go](../test/bugs/room_test.go), run by `make known`

**Fix.** None has been tried yet.
