# A repeated rollback hid a later loss

**Status.** Fixed.

**Ids.** CO-4, and its repeat SD-16. **Found by** the independent check of afa1f0ce.

**How it showed.** After `rollback(key=K)`, a write and a loss that another client recovered, the repeat moved the handle on, and the write was gone with no error.

**Cause.** A repeat answered with its caller's generation plus one, even to a caller that had seen the first answer.

**Fix.** The rollback's commit spends its key with the generation that it made, and a repeat answers with that. A caller that is at neither that one nor the one before has its generation checked, as in any call.

**Cost.** Two small keys in etcd for 15 minutes. After that, a caller that missed the first answer gets `SandboxLost`.

**Test.** `test_a_repeated_rollback_hides_no_later_loss`.
