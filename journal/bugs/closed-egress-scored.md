# A new gateway closed all egress, and that was scored

**Ids:** TO-14. An independent check found it.

**How it showed.** A gateway joined whose machine's name the hosts could not look up. Every download in the cluster was refused for a day, and the commands' failures were scored.

**Cause.** A host that cannot tell which addresses are the cluster's closes egress, but told no command. A gateway announced its host name, which nothing else needs.

**Fix.** A connection that is refused only for that interrupts the sandbox's commands, and leaves a [mark](background-time.md). A gateway without `--advertise` announces its machine's addresses, and its name need not resolve.

**Test.** `TestARefusalByAHostWhoseEgressIsClosedInterrupts` and `TestAGatewayThatGivesItsAddressesNeedsNoNameThatResolves`. Both need the fix to compile; the check's script failed before it, and passes.

**Cost.** A gateway's key in etcd has its addresses after its version. Sandboxes cannot reach any of those addresses, even a private one that another machine has too. A wrong `--advertise` still closes egress for a day, but is no longer scored.

**Attempts to break it.** An independent check reran the first script, whose refused commands are now `Interrupted`. A gateway on all addresses, on a machine whose name did not resolve, left egress open. Nothing broke it.
