# Thousands of processes that waited for pages killed the daemon

**Ids.** PAG-3. **Found by** the check of 8c5bf625.

**How it showed.** 6,300 offloaded workers woke while the disk served 150 reads a second. The daemon grew to 1,340 MiB and over 3,800 threads, and the kernel killed it. All sandboxes of the host were lost.

**Cause.** Each process has a goroutine for its faults, and nothing bounded how many read at once. Each held about 300 KiB of buffers, and a thread while it waited for the disk.

**Fix.** A fault takes a turn before it borrows anything. The host has 128, and each sandbox has one of its own.
A turn lasts while the store is read, so neighbours can hold all 128 in an outage. The sandbox's own turn then still serves the pages that are on the host.

**Cost.** One operation on a channel for each fault that reads. Once the shared turns are taken, a sandbox's processes read one at a time.

**Test.** `TestFewOfManyFaultsReadAtOnce` in `internal/sandbox/pager`. Without the fix all 2,000 did.
