# A restored rollout of verifiers began afresh

**Ids.** CF-7. **Found by** CI, and listed by [the check of 17b9944e](../runs/check-of-17b9944e.md#changes-to-tests).

**How it showed.** If the harness called the model as soon as its checkpoint had been restored, verifiers started the rollout again. The test had a wait that hid this.

**Cause.** A fork runs at once, and verifiers gives the relay in the sandbox its new token only later. A trainer that has kept its address refuses the old token, and the relay passes that on to the harness.

**Fix.** verifiers can hold a relay, and does so for those to tool servers. The provider starts the model's relay with the same two options, and holds it while it takes a checkpoint.
A restored one is released when verifiers attaches to the harness, which is after it has been given the token.

**Other ways.** Closing the fork's network until then would fail whatever the agent's own command downloads meanwhile. A relay that was stopped by a signal would race its reload when continued.

**Cost.** Two more commands for each checkpoint. After an agent has removed the relay's files in `/tmp`, a checkpoint fails, as its restore would. At first that also stalled the rollout for 15 s (VCL-9, found by the check of 36cb4229). Checkpoints from before this change still have the race.

**Test.** `test_a_checkpoint_goes_on_in_a_fork`, in which the token now comes three seconds late.
