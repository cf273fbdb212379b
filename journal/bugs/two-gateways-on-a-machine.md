# `raise-level` succeeds beside an older gateway that shares its machine with a newer one

**Ids:** OP-4. The independent check of afa1f0ce found it.

**How it showed.** Of two gateways on one machine, `status` lists only the last to start. If that has been upgraded, `raise-level` succeeds without `--force`. The other is then shut out; nothing is lost.

**Cause.** A gateway is announced under its machine's name, without its port.

**Fix.** A gateway is announced with its port, and removes its machine's key as it starts.

**Limits.** Releases before level 3 all write the machine's key, and a new gateway cannot know whether that is its predecessor's or a neighbour's. Such a neighbour is unknown until it announces itself again, within an hour. If the key were left alone, every upgrade would wait a day for `raise-level`.

**Since then.** [Only neighbouring releases mix](../cluster-level.md#only-neighbouring-releases-mix), and every gateway that can run beside this build gives its port. The machine's key is no longer removed, and that limit is gone.

**Test.** `TestTwoGatewaysOnOneMachineAreBothKnown`, which failed without the fix. It shows the list, and not the raise.
