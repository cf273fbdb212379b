# A host that had served a restore drill made the real cluster lose every sandbox

**Ids:** OP-3. The independent check of afa1f0ce found it.

**How it showed.** A spare host tried a backup out, with its own etcd and store, and later joined the real cluster. That declared a restore, and all its sandboxes were `SandboxLost`.

**Cause.** The witness in a host's directory was taken for proof of [a restore of etcd and the store together](keys-rollbacks-and-whole-backups.md). It only shows that the host has served another branch of the cluster's history.

**Fix** (`judgeKeptWitness`). A host with such a witness first watches the other members.

| It sees | So it |
|---|---|
| One that has renewed since before the witness was written | Forgets the witness, as no member outlives a restore. |
| Another host that has a sandbox | Takes no work, and asks the operator in `status`. |
| Another host renewing, and the witness is of a later era, as that of a drill by the manual is | Takes no work, and asks the operator in `status`. |
| None of these | Declares the restore, as before. |

Never declaring from a host's disk would be simpler, but a restore of both without `--restored` would then take handles back in silence.

**Cost.** Such a host starts 2.5 s later.
If both are restored without `--restored`, to before an earlier restore, and a host with no evidence starts first, the restore is reported and not declared.
A drill on copied disks without `--restored` begins no era. It still misleads a cluster that runs no sandbox, has saved less than the drill, and whose hosts and janitors have all restarted since. That loses no state, but all is `SandboxLost` until resumed.

**Test.** `TestAHostFromARestoreDrillHarmsNoOther` failed without the fix. `TestAKeptWitnessDeclaresOnlyALikelyRestore` has each row.
