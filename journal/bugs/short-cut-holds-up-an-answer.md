# A host that was cut off for 4 s held up a service's answer, and that was scored

**Ids.** RD-13. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**Cause.** Only a fence counted, and that comes after 5 s.

**Fix.** A host that has reached neither etcd nor the store for 2.5 s takes itself for cut off. That is an outage for each sandbox that has an outside connection or waits for a service.

**What is left.** A cut of under about 3.5 s, or one between the host and the service alone, looks like a slow service. The first form counted from when a try was sent, and so took a slow store in an outage of etcd for a lasting cut (EA-5). A store that needs over 2 s for its first answer then still looks like one.

**Test.** `TestNoCallOverlooksAJob/RD-13`. It calls the new function, so it was not seen to fail, and no real cut was run.
For EA-5, `test_an_outage_of_etcd_interrupts_no_command_with_an_outside_connection` is marked as expected to fail, under `make known`.
