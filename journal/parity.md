# The same tests in a container and in a sandbox

## Problem
One test that differs makes a correct patch score zero. Our own tests check what we thought of, and the torture checks only that a program agrees with itself.

## The check
`make parity` runs each project's own suite on the same files three ways: under runc with Docker's capabilities, addresses and our default limits; in a sandbox; and in one that is forked to the other host,
parked or paused after every second of running. Any test whose result differs fails the check, unless `test/parity/testdata/differences.txt` expects it to. That names a bug of the README's known issues, and a reason that docs/process-state.md has word for word.
Docker itself cannot be assumed on a test machine, and the container has no seccomp filter. `make test` runs parts of three projects, one in each language: 30 to 35 s without the downloads.

## Result
At "process: a debugger that starts during a capture is not refused", on an idle machine of 8 cores. pexpect's row is from a later run on a busy one.

| | Pass in the container | Differ alone | Differ only under captures | Moves |
|---|---|---|---|---|
| CPython 3.11 (50 modules) | 7,294 | 1 | 0 | 256 |
| Commons IO | 3,532 | 0 | 1, by the wall clock | 81 |
| fastify | 1,953 | 0 | 0 | 88 |
| Tornado | 1,151 | 0 | 0 | 24 |
| requests | 589 | 0 | 0 | 75 |
| psutil | 476 | 7 | 1 | 10 |
| Commons Net | 399 | 0 | 0 | 77 |
| pexpect | 251 | 0 | 0 | 193 |
| watchdog | 171 | 0 | 0 | 59 |
| tar-fs | 13 | 0 | 0 | 1 |

- CPython's one is skipped in the container and passes here. Six of psutil's compare the processors that are shown with the host's numbers ([shown-limits.md](shown-limits.md)), and one is skipped as no memory is shown as shared.
- **The aim that only the wall clock differs under captures is missed, by psutil.** Its test of leaks goes by the resident size, which a restore lowers. In other runs its listings of connections failed, we infer because
  they match sockets' inode numbers between two files of `/proc`, and a restore came in between.
- On a machine at a load of 100, tests with deadlines of under a second also failed in a sandbox that was left alone, and one of Commons Net timed out under captures. psutil's suite had not ended there
  after 14 minutes of captures; we did not find out why. The long form needs an idle machine.
- sonic-boom once failed in the container only, on a descriptor that was already closed, and was left out for a while. It is back: 60 tests pass all three ways.
- psutil's `test_long_name` failed once under captures, on a busy machine, and is not excused. We infer that it read a new child's `cmdline` before the kernel had filled it in.

## What it found
| Test | Fault | Now |
|---|---|---|
| CPython's `chown` | No id above 65,535, and then none above 2^31 - 1 | [dev-and-ids.md](dev-and-ids.md) |
| psutil's CPU times | `times` began again while `/proc/PID/stat` carried on | [start-times.md](start-times.md) |
| psutil's status | A restored process that read its own state saw that it slept, as it waited for our server | It is shown as running |
| psutil's counts | `/proc/stat` listed the host's processors; pinning to the current one gave `EINVAL` | [shown-limits.md](shown-limits.md) |
| psutil's disks and battery | `/proc/diskstats` was empty, and `/sys/class/power_supply` missing | One idle disk, and an empty directory |

## Left out
- resolve: its package lacks its tests' fixtures.
- pexpect's `interrupt` tests of sockets. One hung under captures. Its client had exited with 0, which means that both of its reads returned data: the first fell between the server's two writes, and the test then waits for ever.

## Denied, with no cure tried
32-bit programs, `mknod`, POSIX message queues, Linux AIO, seccomp filters, multicast, packet sockets, and a few socket options work in a container and [fail here](../docs/process-state.md#denied).
No test of these projects differed for them.
