# No compose task with a network started on Linux 6.12

**Id:** GRD-1. The check of the guards of 8c5bf625 found it, in a Debian 13 guest. It is fixed.

**How it showed.** Two plain services gave `Unavailable: make a container's network device: file exists`, while `forkyard doctor` found nothing missing.

**Cause.** A container's macvlan was asked for as `eth0` with index 2, through a socket in the namespace that holds the containers, whose own device has both.
An older kernel looks for duplicates in the socket's namespace, and a newer one in the target's. Compose tasks had run only on Linux 7.3.

**Fix.** The device is made under another name and with no index. It gets index 2 as the first after loopback, and the request that brings it up renames it. That costs no further system call.
Giving the holder's device another name would have needed a second kind of ready-made jail. `doctor` now starts a sandbox with two containers.

**Test.** `TestContainersHaveANetwork` in `test/stock`, on both kernels. `TestDoctorFromABusyShell` expects the new line.
