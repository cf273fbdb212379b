# `raise-level` succeeds beside an older gateway that shares its machine with a newer one

**Ids:** OP-4. The independent check of afa1f0ce found it. It is open.

**How it shows.** Of two gateways on one machine, `status` lists only the last to start. If that has been upgraded, `raise-level` succeeds without `--force`. The other is then shut out; nothing is lost.

**Cause.** A gateway is announced under its machine's name, without its port.

**What a fix needs.** None was built. Adding the port tells later releases apart, but not those that are out, which all write the machine's key.
A new gateway cannot know whether that key is its own predecessor's or a neighbour's. If it left the key alone, every upgrade would wait a day for `raise-level`, or at best for the hour between two announcements.

**Test.** `TestTwoGatewaysOnOneMachineAreBothKnown`, marked as expected to fail. It shows the list, and not the raise.
