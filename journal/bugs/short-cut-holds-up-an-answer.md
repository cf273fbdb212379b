# A host that was cut off for 4 s held up a service's answer, and that was scored

**Ids.** RD-13. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**Cause.** Only a fence counted, and that comes after 5 s.

**Fix.** A host that has reached neither etcd nor the store for two seconds takes itself for cut off. That is an outage for each sandbox that has an outside connection or waits for a service.

**What is left.** A cut of under about 3 s, or one between the host and the service alone, looks like a slow service.

**Test.** `TestNoCallOverlooksAJob/RD-13`. It calls the new function, so it was not seen to fail, and no real cut was run.
