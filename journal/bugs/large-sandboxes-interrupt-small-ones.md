# A few large sandboxes get their small neighbours interrupted

**Ids.** LIM-5. **Found** by the check of one host's limits, of 8c5bf625. It is fixed.

**How it showed.** 160 sandboxes of 1 MiB shared a host of 4 GiB with three that took 1.7 GiB. Up to 317 of their commands were `Interrupted`, and `echo` took up to 20 s.

**Cause.** The guard froze every sandbox until a large one had been parked, which takes over a second. The policy then parked the small ones too, and took each of their commands to need as much as the large ones.

**Fix.** A sandbox is small if it has under a sixteenth of the largest. If the small ones hold under a quarter between them, the guard lets them go again just after it has frozen all (`ceiling_spare.go`).
It freezes them again if the total rises by a hundredth of the ceiling, and spares nobody above 98% of that. The policy neither parks them nor makes them wait for a turn, once their family has shown that it stays small.

**A wrong guess.** We first spared nobody above 96% of the capacity. Large sandboxes crawl up to that during a long freeze, and a park lowers the capacity, so 79 commands were still `Interrupted`.

**What we did not do.** Freezing only the growers would need each sandbox's memory to be read first, which takes tens of milliseconds on a full host. The guard has two.

**Tests.** `TestAFreezeForMemorySparesSmallSandboxes`, and `testdata/scripts/small-beside-large` in `TestScripts`.
