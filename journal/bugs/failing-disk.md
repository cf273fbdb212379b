# A host's failing disk was scored

**Ids.** RS-3, and the part of KN-35 about `O_DIRECT`. **Found by** the review of 20b9ba7.

**Status.** A disk that is only slow is now reported by [the meter](../one-meter.md). The rest is as below.

**How it showed.** A disk that failed for a second gave `sha1sum` an I/O error, and its command exit code 1. One that stalled, or failed while a
sandbox's memory was on it, gave `CommandTimeout`.

**Cause.** The kernel keeps no count of failed reads of data, so `Disk.Err` could not see them. A wait was excused only while the store or lazyfs was
silent.

**Fix.** - The daemon samples the tracepoint `block_rq_error` for loop devices, which a request passes before its program hears of the failure. That
is looked at before a command gets its result and before a capture, and interrupts the sandbox's commands and its next one
(`disk/failures_unsafe.go`). On a machine without tracefs or perf events it reads `/dev/kmsg` instead, where the kernel prints the same requests at the same
moment (`disk/kernellog.go`). That prints ten in five seconds at most, so after ten every disk counts as having failed. Only a whole record of that form and priority counts: an independent check forged one with the name of a program that crashed (BP-6). With neither, the host warns, and so does `forkyard doctor`.
- The host's disk is a third kind of outage (`outage.go`). It has one while reads of scratch or of offloaded memory keep failing, or while its probe
  has waited for a second and its device has ended no write. A sandbox that only keeps the disk busy brings about neither. A shorter stall, or a disk
  that is only slow, is not reported.
- A page that gives `EIO` for 30 s ends its sandbox as `SandboxLost`.

**Test.** The tests of [test_failing_disk.py](../../sdk/python/tests/bugs/test_failing_disk.py), all four of which failed before;
`TestAFailedRequestIsReportedOnceToItsOwnDisk`; `TestABusyDiskIsNotSilent`. `test_a_failed_read_is_not_scored_on_a_host_without_perf_events` was scored before the
kernel's log was read; its quick form is `TestTheKernelsLogStandsInForTheTracepoint`.

**CI-10.** A host that started within five seconds of ten such records did not know that the log was muted. It now reads the earlier records too
(`TestFailuresPrintedBeforeTheLogWasOpenedCountAgainstItsBurst`). That is the likely cause of a failed read that was scored in CI of ee07c278, a second after its host started; the kernel's log was gone before that could be shown.

**Still open.** The program still gets its `EIO`, against P7, though that command is `Interrupted`. `make promises` saw it three times (seed 23716).
Expected to fail, in [test_read_errors.py](../../sdk/python/tests/bugs/test_read_errors.py): `test_a_read_waits_for_the_hosts_disk`.
A loop device passes an error straight up, and has no setting to try again. The drivers that can hold a request (device-mapper's multipath, nbd, ublk) are not in the
kernel that we test on. An image served through FUSE could, but all write-back would then pass through a process of ours, which may itself be waiting for that memory.
A disk that is only slow cannot be told from one that the sandbox keeps busy, so excusing it would let any sandbox earn the excuse.

**Cost.** 20 KiB of locked memory for each processor. The disk is probed four times a second. A sandbox whose memory cannot be read is given up after
30 s, and not three minutes. Where the kernel's log stands in, ten errors of any of the machine's disks interrupt all of a host's commands for five seconds.

**Attempts to break it.** An independent review tried to earn the excuse with misaligned `O_DIRECT` buffers, a flood of `RWF_NOWAIT`,
`RWF_ATOMIC`, `RWF_HIPRI` and zeroed ranges, and could not. They injected no faults. The check of the promises froze a disk for 8 s and shut
one down. Every command that was touched ended as `Interrupted`, but programs still read `EIO` three times.
An independent check reran the first case of a failed read, and the test without perf events, which passed. But a sandbox could forge the kernel's log (BP-6):
the crash of a program named `x error, dev loop7, sector 1` prints that name. On a host without perf events that had its own failure excused, and a neighbour's
command `Interrupted`, each in five tries of six. That is fixed, and `TestTheKernelsLogStandsInForTheTracepoint` has such a line.
Another check reran the script. In one run, which was cut short, the control and seven tries were right. In another, the neighbour was `Interrupted` in five tries in a row, after three that were right.
Other tests shared that machine, so real errors of their disks or overwritten records, which this fallback takes for any disk's failure, are the likely cause; the kernel's log was gone before that could be shown.

**Also expected to fail,** under `make known`: the row `no log` of `test_a_failed_read_is_not_scored_on_a_host_without_perf_events` in [test_machine_settings.py](../../sdk/python/tests/bugs/test_machine_settings.py), and `test_a_slow_disk_is_not_scored` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py).
