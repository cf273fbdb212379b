# The purge took a needed pack's last copy, and two kinds of lifecycle rule were misread

**Ids:** OT-11, OT-4, OP-7. Independent checks of afa1f0ce found them.

| | How it showed | Cause | Fix |
|---|---|---|---|
| OT-11 | Something else deleted a live pack, and a day later the janitor purged its old version. | The purge went by age alone. | It spares every pack that a root reaches. |
| OT-4 | Under "expire old versions, but keep the newest one", garbage stayed for ever. | The janitor stood back for any rule that could choose some version. | It stands back only for one that takes them all: with no count, no size and no narrower prefix. Any other sets the purge's age. |
| OP-7 | A rule that archives was missed if another transition followed. | minio's `Rule` keeps only the last `<Transition>`. | The document is decoded again, with all of them. minio gives no access to it, so the transport keeps a copy. |

**Cost.** A purge that finds old versions reads the roots once. A needed pack that was deleted shows in `fsck`, and not in `status`. A bucket's own rule still expires it.

**Test.** `TestTheLastVersionOfANeededPackIsKept`, `TestOnlyARuleThatFreesEveryVersionIsLeftToIt` and a case of `TestLifecycleRulesThatLoseSavesAreFound`. Each failed without its fix.
