# The fixes since afa1f0ce, under the main job

`MEMORY=8GiB LIMIT=200 scripts/performance.sh check 0 weight 20 SEED`, with the seeds 70101 to 70103, on an otherwise idle AMD EPYC VM of 32 cores. The builds took turns.
The new one had all of these fixes but the last few small ones.

**We set the limit too low, and all six runs were cut off before their pause.** So they give no verdict on the answers, and no figure for group wait, or for a pause, resume or destroy by label, each of which now does more in etcd.
These are from the first 200 s, as p50 and p99 in ms:

| | afa1f0ce | New |
|---|---|---|
| Fork 16 until answered | 160, 712; 89, 268; 109, 282 | 108, 388; 90, 258; 91, 196 |
| Resume resident | 31, 129; 22, 60; 23, 68 | 23, 75; 19, 69; 20, 61 |
| Resume parked | 89, 648; 58, 167; 63, 228 | 65, 365; 55, 194; 55, 205 |
| Resume cold | 120, 616; 102, 234; 103, 249 | 111, 435; 95, 182; 102, 230 |
| Snapshot stopped | 27, 102; 23, 62; 24, 119 | 23, 72; 21, 47; 23, 61 |
| Snapshot acknowledged | 137, 430; 105, 642; 111, 933 | 111, 365; 99, 214; 105, 616 |
| The VM's wait for its host's CPUs, s | 220; 17; 45 | 52; 11; 14 |

No cost shows in these. The old build waited longer for its host in each pair, so they show no gain either.
