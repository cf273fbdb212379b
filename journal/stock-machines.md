# Linux 6.12, and testing on a stock distribution

## Problem
Forkyard had run only on our own machines: a very new kernel, cgroup v1, no systemd and no udev. It asked for Linux 6.15 by number, which left out Debian 13
and RHEL 10. An outside check in emulated Debian guests found [three faults on cgroup v2](cgroup-v2.md) that no test of ours could have met. It also found
that `doctor` passed with `mkfs.ext4` and `/dev/fuse` hidden, and that the ninth sandbox in a privileged container did not start.

## The floor
| Floor | Takes in | Needs |
|---|---|---|
| 6.15 | Debian's backports, the newest Ubuntu | nothing |
| **6.12** | Debian 13, RHEL 10 | three fallbacks, about 150 lines |
| 6.8 | Ubuntu 24.04 as installed | one range of ids for all sandboxes, as FUSE cannot be idmapped; and three more fallbacks |

We chose 6.12: 6.8 would cost isolation. Each fallback is chosen by trying its feature, so newer kernels do what they did.
- **Detached mounts** cannot be cloned or layered, so they are attached in the daemon's private namespace. The prototype left a directory for each after a crash; they
  are now on a tmpfs. Forced on a new kernel, the outside check measured a fork of 16 at 32 and 42 ms as it was, and 57 and 49 with this and mapped layers. We have not timed it again.
- **A timer's id** cannot be chosen, so a restore makes and deletes timers up to it. The prototype refused ids above 1,024 at the restore, after the pause had been
  acknowledged. The bound is now 16,384, and is also applied at the capture. A snapshot from a newer kernel with a higher id is still refused only at its restore.
- **A FUSE device does not name its connection**, so a stuck lazyfs is found through its mounts.

`doctor` reads what the kernel offers in a FUSE_INIT request, and tries the other calls. It then runs a real cluster of one host. The sandbox holds only the `forkyard`
binary, so that the trial needs no image and no network; it takes 1.6 s.

## Testing it
We have no machine with KVM or with v2's controllers, so `make stock` emulates two, which run tens of times slower.
1. **All tests in the guests.** Those of `process` alone take four minutes, and some wait for a minute at most. `make stock STOCK=all` does it, but CI does not.
2. **The .deb under systemd, with a small image, and the tests of the packages that depend most on the kernel.** Chosen for CI.

Debian 12's QEMU 7.2 sometimes breaks a kernel that rewrites its own code (`Oops: int3`). We first kept one CPU quota in place, as the outside check had seen it when
quotas came and went. Then one of our first seven boots died of it, before any quota. QEMU 8.1 is said to have cured a race of that kind, so the guests now run under Debian 13's QEMU, unpacked beside
their image. A guest is still started once more if its console shows that line. No other failure is tried again.

It takes about four minutes with eight cores, and twelve with two. Our one run on two cores, which a busy machine shared, failed: `doctor` reached its limit of three minutes, in its fork.
In repeats there the steps before the fork took 55 to 75 s and the fork 1 to 2, and 112 native runs on one core each took 2 to 4 s. So we take it for slowness, without proof. The limit is now six minutes,
and the test's busy shell stops once `doctor` has started.
It failed so once more, while other work took two fifths of the guest's time: the trial host lost its term as it and the installed one each made 32 disks. A small host now makes 16.
With that, and two cores that it had to itself, `make stock` passed in 10.4 minutes (b362893).

The udev rule of the outside check hid every loop device from systemd, which would have broken other users of them. Ours matches only files in a host's directory.
A device that has just been released has no file, so udev still looks at it then; the check's saving (11.8 s of CPU down to 4.0, for 80 emulated forks) is not measured for this rule.

## All of the sandbox's tests
`make stock STOCK=all` takes about an hour on six cores. Its first run, on an early version of the pager, failed five tests, and two later runs one each. No failure was the system's:

| Test | Where | Why, and what changed |
|---|---|---|
| `ShortCommandsSurviveTorture` | both | It parked so often that an emulated command never finished. Its gaps now follow the time of one wake. |
| `keeps_overflowed_inotify_queues`, `AllowanceEndsWithTheCopies` | both | Their set-up takes over a minute. A command now has five. |
| `TestGdbReadsOffloadedMemory` | both | The guest had no gdb. |
| `PrioritiesReachTheKernel` | 6.12 | It expected the CPU quota that we withhold before 6.18, which is still judged by version. |
| `TestMovesBetweenKernelsLeaveOneProxy` | both | It counted the pages of stubs, of which Debian 13's Python needs one more. It now counts from a first capture. |
| `gathered_transfers` | 7.3 | In gaps of 20 ms it got too little done to finish in five minutes. They now widen after the first minute, and it then passed three times of three, in 72 to 78 s. |

At be4d475 every test beneath `internal/sandbox` passed on 6.12, and all but the last of those on 7.3.

With Debian 13's gcc 14, the tests' C files compile, the race detector builds, and apt can resolve every package that `make test` names. The whole of `make test` has not been run there.
`make upgrade FROM=fad3d7c` passed: one gateway and one host were upgraded, and then every key was rotated, while six sandboxes counted without a gap.

## Not known
Speed on cgroup v2, SELinux, and a real container engine. The container in the tests is a mount namespace with a copy of `/dev`.
