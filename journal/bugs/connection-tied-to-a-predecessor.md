# A connection that was made just after a host's restart was reset

**Ids:** CI-32. **Found by** repeating the Python suites on fa0a53cc: `test_every_call_tells_of_a_loss_only_once_after_a_resume_by_labels` failed 2 runs of 11, at a load of 150 and more.

**How it showed.** After a crash and a `resume`, a forwarded connection was made and then reset. The server in the sandbox died of that, and nothing excused it.

**Cause.** A host that starts afresh keeps its address. Until a gateway's next look at the members, it takes the predecessor to be alive, and its routes name that. The successor served those calls.
When the gateway then gave the predecessor up, it ended them. Other calls are made again, and a connection cannot be.

**Fix.** The gateway names the incarnation that it means (`DialRequest.incarnation`). Any other answers `Moved` before it touches the port, and the gateway reads the sandbox's record. An older host ignores the field.

**Test.** `TestAConnectionIsNotTiedToAHostsPredecessor` and `TestAConnectionThatIsMeantForAPredecessorIsTurnedAway`, which failed before. The Python test is unchanged.

**Cost.** None is known.

**After the fix.** A loop of crashes, resumes and connections had failed 6 runs of 6, within about ten rounds each. It then failed once in about 1,300 rounds, with the same symptom, in a run that logged no reason.
We do not know that cause. Over 1,000 of those rounds came later, with logging, and did not show it.
