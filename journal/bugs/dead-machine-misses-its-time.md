# When a machine of full hosts fails, half of its sandboxes miss the promised 45 s

**Ids.** FLT-3. **Found by** the check of 8c5bf625 on 40 hosts. It is open.

**How it shows.** A machine with four hosts and 2,992 sandboxes was cut off. They answered again after 44 s at p50, 54 s at p90 and 63 s at most. With one host of 890, all took at most 43 s. Nothing was lost that had been saved.

**Cause.** The lease leaves 12 s, in which each survivor had 31 to 134 cold resumes. `failoverTarget` chooses by a hash, and ignores what a host has been given. The resumes also come one by one, so they share no claim and load no whole packs.

**What a fix needs.** None has been tried. Gateways must agree on even shares without talking, and siblings' resumes must be batched. Survivors could also restore during the lease, without letting anything run.

**Test.** `TestADeadMachinesSandboxesAreSpreadEvenly`, which is marked as expected to fail. It shows only the uneven shares: the time itself takes a fleet to measure.
