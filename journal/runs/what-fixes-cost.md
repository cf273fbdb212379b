# What fixes cost
Single fixes were timed only on a heavily loaded machine, and most not at all. Each bug's file in the journal has its cost. These are the largest:

| Fix | Cost |
|---|---|
| [The trial restore](../trial-restore.md#cost) | One restore for each snapshot, pause and park: 15 ms for a Python, 120 to 160 ms for 50 processes, and but for a park 210 ms for 256 MiB open for writing. A pause or a park stays frozen for it. |
| [A restored etcd is noticed](../bugs/restored-etcd.md) | One more write to etcd and one to the store, in turn, for each snapshot, pause, resume and rollback. Those that come together on a host share them. Forks have none. |
| [Borrowed bytes are read back](../bugs/damage-spreads.md) | A snapshot reads from the store what it borrows from a stranger's, an import the stored layers that it begins with, and a compaction the packs whose copies it keeps |
| [Stubs as a program starts](../stubs-at-exec.md#cost) | 0.66 ms and 84 KiB for each `exec` with glibc: `true` takes 1.44 ms against 0.79 (`go test ./internal/sandbox -run none -bench Exec`, on an idle AMD EPYC). The first start of a program on a host reads all its code. |
| [Mappings see a write after `chmod`](../bugs/mapping-after-chmod.md) | For the latest 4,096 inherited files whose name or attributes were changed, `stat` takes 61 to 104 us and not 4 to 6, in all sandboxes of the host |
| [Listings keep their order](../bugs/listing-order.md) | Three more layers in each overlay, about 3 bytes for each new name, and perhaps 3 to 5 ms on a first `git status` of 2,000 files. A cold `tar` of a directory of 30,000 small files that a sandbox made takes 2.3 s against 1.1. |
| [A park keeps pace with the disk](../bugs/full-host-fences-itself.md) | 0.47 to 0.72 s for 256 MiB, against 0.48 to 0.55 |
| [The memory limit is kept](../bugs/memory-limit-not-kept.md) | Workers whose copies pass their limit are stopped for a count every 2 s, for at most a fifth of their time |
| [Our pages are not counted](../bugs/counted-our-pages.md) | A sandbox with absent memory may pass its limit by 96 KiB for each process |
| [Long jobs are not starved](../bugs/short-stalls.md) | Where short jobs want every core, they get less |
| [The pager's page tables count](../bugs/pager-page-tables.md) | 4 KiB less room for each 2 MiB of paged memory that is touched |
| [A full disk loses nothing](../bugs/full-disk-loses-writes.md) | A sandbox can take a quarter more of its host's disk, and each file [256 bytes more](../bugs/no-link-count.md) |
| [etcd cannot be filled](../bugs/full-etcd.md) | Only a third of its quota is usable |
| [Late repeats](../bugs/late-repeats.md), [children's lives](../bugs/children-expire-early.md) | A write for a pause or a resume with nothing to do; a second transaction for a fork that lives under ten minutes |
| [Background jobs' faults are reported](../bugs/background-time.md) | More rollouts are dropped: every outage interrupts the next command beside a program that wakes each second, as Redis does |
| [A host's disk is watched](../bugs/failing-disk.md) | Four probes of 4 KiB a second |
| [A late timerfd is saved](../bugs/late-timerfd.md) | With a timerfd that is not set, a capture waits until a thread has run on every processor |
| [A limit on file size](../bugs/file-size-limit.md), [readers without a first thread](../bugs/reader-without-a-first-thread.md) | A first write reads one more file of `/proc`, and a link for each process |
