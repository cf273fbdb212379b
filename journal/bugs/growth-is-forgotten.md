# Siblings that grow together are interrupted, as their growth is forgotten

**Ids.** LIM-4. **Found** by the check of one host's limits, of 8c5bf625. It is fixed.

**How it showed.** Two of 16 siblings ran a command of 800 MiB alone, and then all did: 10 were `Interrupted`. After two small commands each, and the large one again, 11 were.

**Cause.** A calm host measured no memory, so the family learnt a growth of zero. And each small command took an eighth off the family's one figure.

**Fix.** A command that has run through two samples is measured on any host, while it uses CPU and once after its end. A family remembers what each large command has added, by a hash of its text, and other commands do not wear that down.
A sibling with that text also waits while large commands still hold their memory, for up to 8 s after they last grew.

**What we did not do.** Keeping the family's one figure high would have made every `ls` wait for 800 MiB. All sandboxes of one image are a family, so one large build would have slowed them for good.

**The cost.** One read of a cgroup every 200 ms for each command that computes for that long.

**What is left.** Siblings that all start a large command for the first time, on many cores, can still be stopped halfway.

**Tests.** `TestSiblingsWaitForWhatTheSameCommandHasNeeded`.
