# vmsplice kept evicted base pages alive

**Ids.** MEM-6

**How it showed.** 512 bytes in a sandbox's pipes held 1 GiB that was charged to the daemon, and that nothing counted.

**Cause.** A pipe's buffer refers to the caller's page, and so keeps the whole huge page of a base. Evicting that frees nothing, and the next fault allocates another.

**Fix.** The filter denies `vmsplice` with `ENOSYS`. By reading, a TCP send queue holds pages in the same way under `SO_ZEROCOPY`, so that is now
`ENOPROTOOPT`. io_uring and Linux AIO were denied already.

**Test.** `TestPolicy` in `jail`, in which `vmsplice` went through before.

**Cost.** A program that has no fallback for `vmsplice` or `SO_ZEROCOPY` fails.

**Attempts to break it.** A reviewer who did not write the fix read it and found nothing, but ran no variant.
