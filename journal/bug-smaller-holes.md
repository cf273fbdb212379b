# Smaller ways to hurt a neighbour

**Ids:** KN-45. It is open.

**How it shows.** Smaller ways to hurt others: ids above 65,535 and, on cgroup v1, TCP buffers are shared; greedy captures, hostile ELF files and fork bombs slow a host;
anonymous requests can shut off signed URLs.

**Cause.** Each is a resource that is shared, or bounded only in part. [docs/security.md](../docs/security.md#not-defended) lists them.

**Test.** None. They are known from the documents, and no reproducers have been written.

**Fix.** None has been tried since it was listed. Earlier work is in [hogs.md](hogs.md).
