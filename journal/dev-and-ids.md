# A `/dev` on the disk, a tmpfs for older glibc, and ids above 65,535

Three things that work in a container failed in a sandbox, whether or not it was ever captured.

## `/dev/log`
All sandboxes shared one read-only `/dev`, so `rsyslogd` could not bind `/dev/log`.

| Option | |
|---|---|
| A link from `/dev/log` to the disk | It costs nothing. But `bind` follows no link, and rsyslogd first unlinks the name |
| A tmpfs for each jail | A capture would have to save a second tree, with sockets, links and directories. Not built |
| **The disk's own `/dev`, with each device mounted over an empty file** | Chosen. What programs add is captured like any file |

An import makes the empty files and the links, so that a start writes nothing.

## Semaphores under glibc before 2.34
`/dev/shm` is on the disk, so that forks share its files. We found by reading glibc that its versions up to 2.33 take `/dev/shm` only if `statfs` says that it is a tmpfs. Otherwise they take the first tmpfs
in `/proc/mounts`, which was our read-only `/dev`. With Debian 11's glibc 2.31, `sem_open` did fail. So did, by inference, Python's `multiprocessing` and PostgreSQL in every image made from
Ubuntu 20.04, Debian 11 or CentOS 7. All our tests ran on Debian 12.

| Option | |
|---|---|
| Make `/dev/shm` a tmpfs | Every fork would copy all its files, and they would change their numbers, in all images. Not built |
| Answer `statfs` from the host | A filter cannot see the path, and every `ls` or `sed` calls it twice as it starts, through libselinux. Not built |
| **Offer a second tmpfs, first in the list** | Chosen. Its files are saved as unlinked ones are, with their names |

With the real glibc 2.31, a semaphore now keeps its value across a fork, and a new process finds it by name. The first version lost that link: `sem_open` maps a temporary name and then removes it,
and the search for a file's other name looked only on the disk.

## Ids above 65,535
`tar x` as root failed on an archive from Windows, whose files belong to 197609. A sandbox had 65,536 ids.

| Option | |
|---|---|
| Give each jail 2^18 | A machine could hold 4,096 jails in place of 16,384, and ids from directory services, such as 1516583083, would still fail |
| Have `chown` succeed and do nothing | A wrong answer |
| **Map all higher ids to one range that all jails share** | Chosen |

Files are on disks that no other jail can reach, so owning them gives nothing away. A process that runs with such an id shares a few per-user counts with its like in other sandboxes
([security.md](../docs/security.md#not-defended)). Before, it could not run at all.

## Cost
A start has a dozen more mounts to make or move, with the one over `/proc/stat`, and a restore patches [two more calls and the vDSO](start-times.md) in each process. Four alternating runs of `test/cost` on 8 cores, each pair with one seed:

| | Before | After |
|---|---|---|
| A fork of 16, ms | 55, 85, 61, 138 | 52, 54, 60, 70 |
| CPU for a start, ms | 24.1, 32.7, 25.8, 38.0 | 22.6, 22.6, 25.9, 30.3 |
| Waking from a park, ms | 25.4, 25.5, 20.5, 55.4 | 20.9, 20.7, 22.9, 27.4 |
| Kernel memory of a fork, KiB | 302, 331, 327, 354 | 330, 348, 359, 354 |

So it takes about 20 KiB. The times are too noisy to show a cost under a millisecond or two.
