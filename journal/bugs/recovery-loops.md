# A loop of recoveries never ends

**Ids:** CF-5. [An independent check](../runs/check-of-17b9944e.md#cf-5-a-loop-of-recoveries-never-ends) found it. It is fixed.

**How it shows.** A sandbox's last save has a harmed background job. Its caller recovers it after each `Interrupted`, and the first call to each new sandbox is `Interrupted`.

**Cause.** The check had inferred it, and the test confirms it: the fault flag is saved, every fork inherits it, and a recovery is a fork.

| Option | |
|---|---|
| Clear the flag in the new sandbox, as its caller has been told once | A caller that recovers wants a state without the fault, and would score one that has it. |
| Refuse every recovery from such a save | A caller that accepts the harm could not get past a dead host. |
| Raise `Diverged` from a plain `recover` | It is a `SandboxLost`, which such a loop catches. |
| **Recover once, and then refuse as `Invalid`** | Taken. The refusal changes nothing, so the caller still has its sandbox. |

A host says whether the state that it started from was flagged (`SavedCalls.harmed`, which is not stored). A replay onto such a state is `Diverged` at once, as its first command would be `Interrupted`.
The second recovery is allowed once the sandbox is lost or has been saved again. So a caller that has accepted the harm, and whose new host then falls silent, waits for that host's lease.

**Tests.** `test_a_loop_of_recoveries_ends_if_the_save_has_a_harmed_job`, and `EndsALoopIfTheSaveHasAHarmedJob` of `TestRecover`.
