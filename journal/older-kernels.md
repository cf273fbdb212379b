# Idmapping a disk on Linux 6.18

*[stock-machines.md](stock-machines.md) takes this on to Linux 6.12.*

## Problem
The first run on separate machines hung. Four of the seven had Linux 6.18 where we had developed on 7.3, and there every
start failed with `idmap the disk: invalid argument`. The prototypes (commit e86b9c4) had shown that an overlay can be
idmapped, and we had taken that for a fact about Linux. It is one about new kernels: 6.18 can idmap only the layers.
Two things made it slow to find: `forkyard doctor` passed, as it tried a tmpfs, and the failure came back as
`Unavailable`, so the client retried in silence.

## Options
1. **Map the layers on every kernel.** One way to do it. But an overlay is then bound to one range of ids while it is
   mounted, so a parked sandbox cannot wake in a pooled jail, and each start needs one more user namespace.
2. **Map only the lower layers, and keep host ids in the upper**, as container engines do. Capture would have to translate
   owners, ACLs and file capabilities back, which is a new way to be wrong. Not built.
3. **Map the overlay where the kernel can, and else the layers.** Two paths, of which the second is about 150 lines.

We chose 3, and did not time 1 against it. A host finds out at start-up by starting an empty jail, which also makes a
host that cannot run sandboxes fail at once. The layers' mapping has one more line than the jail's, for the host's root,
because overlayfs creates its work files as whoever mounted it. `FORKYARD_MAP_LAYERS=1` forces this path, and
`TestOwnersWithMappedLayers` uses that.
