# A drill with its own store called the real cluster's hosts

**Id.** OW-8. **Found by** the check of fa0a53cc. It is a hole in [OT-7's fix](drill-beside-the-cluster.md).

**How it showed.** A drill started its janitor on a copy of the store, and a second later a gateway. Through that gateway a command wrote in a real sandbox, and a destroy ended another.

**Cause.** A gateway called all the members that it had found at its start once any of them had renewed. The drill's own janitor was such a member.

**Fix.** Each has to renew itself. A gateway's start waits for all, for 1.5 s at most.

**Test.** `TestADrillsOwnJanitorVouchesForNoHost`, which failed without the fix.
