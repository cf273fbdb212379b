# A replay trusted its history unless it saw a gap

**Ids.** LEA-2, LEA-3, LEA-4, LEA-8, LEA-11, LED-2, LED-3, REC-2, REC-3, REC-4, REC-9, CON-11, OPS-2 and SDK-11, all of class B. They are fixed, in Python and in Go. **Found by** the independent checks of 8c5bf625.

**The rule.** A replay now needs proof that the save is whole, and that each number from the save's count to the latest belongs to a call of this handle's. Without it the replay is `Diverged`, and `lost_calls` has an entry that says what is not known.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| LEA-3, REC-2 | With a new copy of the handle for each turn, a replay dropped all earlier turns. | A gap was seen only beneath a number that the handle had been given. | A handle must have made the sandbox, or have had a numbered answer, a snapshot or a pause, since it was last pickled. `ForkResponse.made` tells a fork with a key from its repeat. |
| LEA-4, REC-4, CON-11 | Another handle's change vanished if a call was open. | Any call with no number could fill a gap. | Only a number fills one: the call's own, or that of its first try. |
| LEA-2 | After `resume(labels=)` a replay had no earlier turn. | The handle had moved to the next generation, and left the lost one's calls out. | It remembers the generation that it has passed over until the caller accepts the loss. It replays those calls if the save has the digest of its own fork or snapshot. Go's handles never move in that way. |
| REC-3, LED-2 | A replay from a save of files alone had no processes. | Nothing read `files_only`. | That is an obstacle and a warning, unless a later number shows that the sandbox had started from that save. |
| OPS-2 | After `raise-level`, saved commands ran twice. | A save from level 3 has the count 0, which was read as "no call". | An answered change with no number is an obstacle, unless a later save is known to have it. |
| LEA-8, LED-3 | A command that the save had caught halfway was neither listed nor compared. | The client took the commands that were running at its first call for those of the save. | The host reports them in `SavedCalls.running`, and `lost_calls` lists "the end of" each whose end the caller saw. |
| LEA-11, REC-9 | `lost_calls` was empty if the new sandbox's host died too. | The failure of the first listing was swallowed. | `lost_calls` begins as "not known", and the recovery goes on in another sandbox. |

**Options that lost.**
- A pickle could carry the latest number, or the calls. But the same bytes may be loaded for every turn, so a copy with no answer of its own proves nothing. The calls would also put commands' variables into checkpoints.
- A call that got no answer could fill a gap above the number known when it began. But it may never have arrived, and another handle's call may have that number.
- A pause could make the handle forget its calls, as a snapshot does. But a pause by label may be another task's, and an interrupted call would then be saved and also repeated.

**What is left.** Calls that another handle makes after this one's last answer die with the host, and nobody else has seen their numbers. Knowing of them would take a write to etcd before a command, which now needs none.
A host of 0.3.0 does not report `running`, so LED-3 remains for a new sandbox on one.

**Cost.** A pickled handle, and its copy, are `Diverged` until their next answer, even if nobody has done anything. Two fields are new in the API, and none is stored.

**Test.** Both clients run [one file of cases](../../client/testdata/losses.json). On a cluster, [test_recover_proof.py](../../sdk/python/tests/test_recover_proof.py) and [test_second_faults.py](../../sdk/python/tests/bugs/test_second_faults.py) failed without the fix, and
`TestRecoverNeedsProof` and `TestLostCallsOutlastTheLossOfTheNewSandbox` are their twins in Go. OPS-2 is only in the file of cases, and the tests of REC-3 set `files_only` in the fork's answer.
