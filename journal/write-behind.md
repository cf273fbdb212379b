# Writing offloads in the background, and a host that does not collapse

**The problem.** An offload kept its process stopped, and its memory, until the disk had taken every page. When the disk fell behind, written pages
piled up until the host reached its hard limit. It then evicted bases and files that were in use, and read them again.

**The choice.** An offload that gets no turn at the disk within 10 ms leaves its compressed bundles in a tmpfs file, the backlog, and two writers drain that.
If the working set passes 81.5% of the host while much is still on its way out, commands wait before they start. That replaces the ration of [the last attempt](short-of-the-limit.md).
