# vmsplice kept evicted base pages alive

**Ids.** MEM-6. **Found by** the review of 20b9ba7.

**How it showed.** 512 bytes in a sandbox's pipes held 1 GiB that was charged to the daemon, and that nothing counted.

**Cause.** A pipe's buffer refers to the caller's page, and so keeps the whole huge page of a base. Evicting that frees nothing, and the next fault allocates another.

**Fix.** The filter denies `vmsplice` with `ENOSYS`. By reading, a TCP send queue holds pages in the same way under `SO_ZEROCOPY`, so that is now
`ENOPROTOOPT`. io_uring and Linux AIO were denied already.

**Test.** `TestPolicy` in `jail`, in which `vmsplice` went through before.

**Cost.** A program that has no fallback for `vmsplice` or `SO_ZEROCOPY` fails.

**Attempts to break it.** An independent review tried `vmsplice` with high bits in its number and as an x32 call, `SO_ZEROCOPY` on TCP and UDP and with high bits in
its level and name, and `AF_ALG` and `AF_XDP` sockets, before and after a fork. All were denied. The daemon's memory was not measured.
