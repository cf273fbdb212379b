# Siblings that overwrite a clone fill their host's disk

**Ids.** DIS-1. **Found** by the check of sandboxes' disks, of 8c5bf625. It is fixed.

**How it showed.** Twelve forks each overwrote an inherited file of 500 MiB, on a host's disk of 4 GiB. Within 5 s all were `SandboxLost`.

**Cause.** Once the disk was spent, the host held only sandboxes whose files grew. A clone has its whole size from the start, and takes the host's disk only as it is overwritten. Nobody was held, and so nobody was moved.

**Fix.** A sandbox is also held once it takes more of the host's disk than it had, or had dirty, when the disk became spent. That also covers blocks from `fallocate`, and new data that replaces deleted data.
A clone that is only read takes nothing, so its sandbox runs on.

**Tests.** `testdata/scripts/disk-overwrites`, in `TestScripts`.
