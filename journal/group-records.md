# One record for a group of siblings

**The problem.** On [paper hosts](paper-hosts.md), a pause of 300,000 took etcd 108 s of CPU, and a resume 103 s. Each fork took 742 bytes of etcd, and each child
copied its snapshot's list of packs. Renewals waited behind all that: terms ran out 244 times in one run, and a host was then marked dead.

**The options.** Only the last was built; the others were judged on paper.

| | Verdict |
|---|---|
| A `Group` type that hosts and gateways handle | No: every caller would have two ways to do everything, and they need the lone way anyway. |
| A lone record that hides a member, whose group is left alone | No: two records would own an id. A write of the group must then guard 32 keys, and keeps dead packs. |
| Dissolve the whole group at the first lone write | No: one rollout that ends would cost its 15 siblings the gain. |
| A group with one owner and one state, as first planned | No: a pause on a slow store commits some members early, and would split them all. |
| A group as a container of whole records, hidden in the ledger | **Built.** |

**How it works.** The children numbered 32k to 32k+31 can share a key, which lies among the sandboxes' own. So shards, families and scans needed no new ranges, and a read of one id
knows both places in which to look. The record has the common packs once, each distinct rest of a record once, and for each member its root, its save and its revision.
That revision is what callers compare, so a sibling's write is no conflict: the refusal brings the newer group with it, and the ledger tries again by itself.
A process sends one write of a group at a time, and merges the commits that wait. Without that, 16 lone writes at once would take up to 136 tries.

A running member that is written alone splits off. Each snapshot or renewal would otherwise write all its siblings into etcd's history.
A paused one stays, or compaction would take every group apart.

**Traps,** all found by reading and not by a failure.
- A janitor judges a time to live by the revision of its index entry. A split makes a new entry, so a snapshot would have begun the life again. Members keep that revision, and hand it to the new entry.
- A pause is never refused for room in etcd, and may split every member. So gateways count groups at the size that their members would have alone, through an index by size and weight,
  and records over 8 KiB get no group. **Groups therefore do not raise how many sandboxes a quota admits,** and the count is up to twice too high. They spare CPU, history and memory.
- A listing that stops among lone records has not yet seen their group. It goes back to the last whole run of 32.
- b26c0424 has the same level and knows no groups. It takes one for a damaged record, so it collects nothing, and does not find its members.

**Checks.** `test/model/groups.pml` has seven planted bugs, and `simulate.sh` five more for `TestInterleavingsOfGroups`. Every simulation now checks after each write that one record owns each id.

