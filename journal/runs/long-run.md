# A small main job for two hours

`make soak` on the product of 6228bacc: 75 runs of `bench smoke --tasks 2`, on new seeds, on one cluster of two hosts. It had two cores of a machine at a load of 100 to 500.
Every answer was right, and no rollout failed; `Interrupted` was allowed. After each run it collected the garbage, emptied the caches and measured. **The test failed:** three peaks of the last quarter were over 1.25 times those of the second.

| Peak in each quarter | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| etcd bytes | 1880064 | 2125824 | 2867200 | 2867200 |
| etcd fy/f | 576 | 1146 | 1253 | 1159 |
| gateway resident KiB | 29348 | 33444 | 30496 | 32232 |
| host0 daemon resident KiB | 127000 | 176180 | 274308 | 171280 |
| host0 lazyfs heap KiB | 29025 | 37373 | 48421 | 52444 |
| host0 lazyfs resident KiB | 45392 | 54476 | 66608 | 73204 |
| host1 daemon resident KiB | 130492 | 182884 | 206076 | 200800 |
| host1 lazyfs heap KiB | 34476 | 42181 | 52992 | 55932 |
| host1 lazyfs resident KiB | 55124 | 63912 | 75756 | 78652 |
| janitor resident KiB | 181912 | 147528 | 180644 | 228880 |
| objects | 53 | 45 | 45 | 45 |

- Garbage, etcd's keys, descriptors, goroutines, mounts and the daemons levelled off. Keys of forks are kept for an hour.
- etcd's file grew once more, and then stood still for 50 minutes.
- The janitor's resident memory went up and down between 26 and 229 MiB, with a heap that stayed at 9.
- **lazyfs's heap grew throughout,** by about 30 MiB, though more slowly at the end. Its cache may still have been filling; no profile was taken.
