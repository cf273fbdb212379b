# What broke each promise at 20b9ba7

Reproducers broke 43 of the first 80 [promises](../../test/promises/list.md) then.

| | Known break | Bugs that broke it |
|---|---|---|
| P1 | A capture rewrites about twenty instructions and adds a page, in the parent too; the vDSO changes (README, Where it stands). | MEM-1, MEM-2, DSK-1, DSK-3, DSK-4, DSK-5, ST-3, RS-1, RS-5 |
| P2 | As P1. | MEM-1, MEM-2, MEM-4, MEM-5, ST-1, ST-4 |
| P3 | `forkyard up` alone keeps one copy. |  |
| P5 | `/proc/PID/mem` gives `EIO`, and some futex calls `EFAULT`, on absent pages (process-state.md, What a program can notice). | MEM-2, MEM-7, ST-1 |
| P7 | An `O_DIRECT` write to a full host disk fails in the program (process-state.md, The disk). | RS-3 |
| P9 | The lists under What a program can notice and What differs afterwards; a thread's CPU time begins again. | ST-5, ST-6, ST-7, ST-10, KN-1 |
| P10 | Order of listings, `chattr` flags and birth times are lost; old bytes can stay visible after a copy-up; generated code is not redirected, and not reported. | DSK-12, KN-18 |
| P11 | An unread reply to a ping is lost. | ST-12, KN-25, MEM-9 |
| P12 | gdb or strace blocks a pause, as does all under Refused in process-state.md; a stopping host then saves files alone. | KN-4, ST-9, PR-1, SEC-2, MEM-3 |
| P13 | "Anywhere" excludes other CPU features, AVX2 to AVX-512, and at times other kernels. |  |
| P14 |  | MEM-1, KN-6 |
| P17 | A host that has just restarted (journal/runs/independent-check-3.md, h). | PR-5, CHK-3 |
| P22 | A stale copy can run for a moment when its frozen machine wakes (README; promises.md, w). | CHK-7 |
| P25 |  | CL-5, PR-8 |
| P26 | As P22. | CHK-5 |
| P27 | A sandbox that outgrows a small host, or fills memory with files, gets itself lost (security.md, Not defended). |  |
| P29 | As P12. | PR-1, HO-12, RS-4, CHK-2 |
| P30 |  | PR-4, RS-6 |
| P31 | 12 of 41 took longer (README); promises.md, j and u. | PR-9, PR-10, CHK-4 |
| P34 | Layers and build steps stay for a week (images.md). |  |
| P35 | One that only a drain or its host has paused does expire, a day later. |  |
| P36 | One that is not running is kept for a day more, and time in which its owner was kept waiting does not count (operations.md). | PR-15 |
| P37 | Only if the client stays open (sdk/python/README.md, Errors). |  |
| P39 | Older roles take S2 records for `Corrupt`. |  |
| P40 | A first write to an inherited file copies all of it on the host (README). |  |
| P41 |  | PR-3, HO-8 |
| P42 |  | PR-6 |
| P44 | A host becomes very slow before it refuses (README); a held command waits with no error (promises.md, y). | HO-9, MEM-7 |
| P45 |  | HO-1, CHK-6 |
| P46 | The memory limit can be passed for up to 2 s, and by children of a restored process (process-state.md; security.md). | KN-11, KN-20 |
| P47 | A key is kept for ten minutes. |  |
| P48 |  | CL-1, CL-3, ST-1 |
| P49 | Through E2B a repeated fork answers 400, and a snapshot is taken again (e2b.md, What differs). | CHK-8 |
| P50 | Only the last pause, resume and rollback are remembered. | PR-13 |
| P52 | Stalls of under a second, loading from a healthy store, sharing cores, and queueing are not covered (promises.md, Time that commands lose). | KN-1, KN-2, KN-3, CHK-1, RS-3 |
| P53 | It stops for loading and for neighbours' use of the cores too. | CL-2, SEC-9, ST-2, CHK-1 |
| P54 | The wait for a hold is not reported. | KN-8 |
| P55 | Siblings that outgrow their host together can; so can a sandbox get itself lost, or `Unavailable` (security.md, Not defended). | KN-7 |
| P56 |  | KN-14, CL-9 |
| P58 | A pause by label fails for a sandbox that is destroyed meanwhile (promises.md, s). | CL-10, KN-23 |
| P59 |  | CL-18 |
| P62 | A collection across an outage of the store (journal/runs/independent-check-3.md, i); held commands (promises.md, y). | PR-2, HO-3, HO-6, RS-2 |
| P63 | E2B calls, ports and imports wait on a gateway that has no etcd. |  |
| P65 |  | HO-2, HO-15, DSK-7 |
| P66 |  | RS-2 |
| P70 | The kernel is shared; side channels; ids above 65,535; `core_pattern` (Not defended). | KN-12 |
| P71 | The host's disk, terminals, the pager's work and memory for captures can be used up (Not defended). | SEC-4, SEC-5, SEC-6 |
| P72 | A name allows all sites at its address; DNS can carry data out. | SEC-12 |
| P73 | A Dockerfile can use up a gateway's memory, and has it pull from any public registry. | SEC-1 |
| P74 | etcd and the store trust every role; `--monitor` asks for no key. |  |
| P76 | A `timeout` under 2.5 s; 11 of E2B's own tests fail; the list under What differs. | CL-6, CL-7 |
| P77 | Under `--e2b-allow` a task of several containers scores 0 and faults can be scored; Harbor's own timeouts do not stop. | CL-13, CL-15 |
| P78 | Cache mounts stay in the image; E2B's `ARG` stays too. | CL-11 |
| P79 |  | RS-7, RS-8 |
