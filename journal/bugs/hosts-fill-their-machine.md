# Hosts that shared a machine filled it, and died in reclaim

**Ids:** HS-4. It fits J-1. **Found by** the independent check of afa1f0ce.

**How it showed.** Two hosts of 2 GiB shared 3,200 MiB. As their sandboxes grew, one daemon or both stood still and were killed.

**Cause.** A host looked only at its own limits.

**Fix.** Each of the governor's samples lowers the host's limit to what others have left: of the machine, and under each cgroup above it. The policy then parks, takes turns and refuses as on a smaller host.
A host keeps a quarter of its memory whatever others take, and one large sandbox may still have the whole ceiling, or it would be blamed for a neighbour's growth.
A daemon that does stall in reclaim [is no longer killed for that](stopped-daemon.md).

**Cost.** A few more small files are read every 50 ms.

**What remains.** This acts at the governor's pace, and not at the guard's. Neighbours that take the last tenth of the memory within one sample still meet the kernel's killer.

**Test.** `TestAHostLeavesRoomForItsMachinesOtherUsers`, which failed without the fix.
