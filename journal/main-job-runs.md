# Runs of the main job, before and during the speed work

Each is `scripts/performance.sh run COMMIT ceph-in-ram weight 47 SEED`, with hosts of 16 GiB and probes, on a VM of 32 cores that ran nothing else. The disk's speed was not measured.
*Stolen* is how long the VM's cores waited for the machine's.

## b26c0424, with the stubs and the meter, and no speed work
Each floor ran alone, just before its run, on the same VM. No run had a wrong answer, a failed rollout or an `Interrupted`.

| Seed | 3132667432 | 2866798921 | 1509038748 |
|---|---|---|---|
| Floor p99, s | 3.69 | 3.42 | 4.15 |
| Group wait p50; p99, s | 12.8; 23.7 | 22.0; 31.8 | 31.7; 48.6 |
| Over the floor | 6.4x | 9.3x | 11.7x |
| Pause; resume, s | 26.1; 13.5 | 24.1; 11.6 | 51.5; 14.9 |
| Rollouts a core-hour | 915 | 888 | 706 |
| Cold resume p50; p99, ms | 156; 3,676 | 140; 8,083 | 143; 5,211 |
| Fork 16 p50; p99, ms | 169; 2,516 | 151; 8,539 | 444; 23,502 |
| Stolen in the floor; in the run, s | 3; 51 | 2; 20 | 172; 2,080 |
