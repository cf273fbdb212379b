# Requests' headers to a service fill the daemon

**Status.** Fixed.

**Ids.** GD-1, and BA-9, which its first fix caused.

**Found by** the independent check of afa1f0ce.

**How it shows.** Each of a dozen sandboxes sends 63 KiB of short headers on 250 connections, with no end. The daemon dies, and bystanders are lost.

**Cause.** `http.ReadRequest` builds its map as the bytes come, at 16 times their size, and nothing counted that. A whole head was kept in the same way while its body or its answer was awaited.

**Fix.** A head stays in the spool until its empty line has come. It is then checked, four at a time on a host, and dropped. A try parses it again, and is first charged to a pool of 64 MiB for all beyond 16 KiB.
A try that finds no room is repeated like one that could not connect, so its time is not the program's. We set no limit on the number of headers, which would refuse what works today and still leave 64 KiB a connection.
The heads of a service's *answers* are not charged. No program chooses those.

**Test.** `TestHeadsThatWaitTakeBoundedMemory` took 250 MiB in each of its three forms without the fix.

**Cost.** One more pass over each head. A malformed first line gets its 400 only once the head has ended.

**Attempts to break it.** The independent check of e42f815f filled the pool from one sandbox, and a neighbour's request with a token of 4 KiB waited (BA-9). A sandbox now has an eighth of the pool, and waits for that in its own time: `TestOneSandboxLeavesRoomForOthersHeads`.
Eight such sandboxes still hold up others' large heads, whose commands are then `Interrupted`.
