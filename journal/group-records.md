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

**Results.** `taskset -c 0-4 scale storm fill pause resume` on an idle machine: 300,000 on 400 paper hosts, three alternating runs of each.

| | A record each, 6ec6d1db | Groups, c5f6c39f | Aim |
|---|---|---|---|
| Storm of 32,000, s | 2.93, 2.75, 2.07 | 1.23, 1.33, 1.82 | 1.2 |
| Pause, s | 42.1, 37.4, 32.8 | 25.4, 23.6, 25.2 | 12 |
| Resume, s | 28.7, 29.5, 27.5 | 21.6, 16.2, 16.6 | 10 |
| CPU in a pause, s: etcd; hosts; gateway | 48-61; 80-108; 12-16 | 23-26; 71-76; 8-9 | |
| CPU in a resume | 46-53; 63-69; 15-17 | 18-27; 45-62; 8-11 | |
| Slowest renewal, s | 5.1, 2.5, 2.0 | 2.3, 2.3, 2.6 | |
| Terms that ran out | 37, 0, 0 | 0, 0, 0 | |
| etcd's bytes for a fork; in use at the end | 743; 702 MB | 85; 191 MB | 200 |

At depth 200 a fork takes 393 to 404 bytes, where the aim was 400 (one run, with 32,000).

The second commit also has placement's list of candidates cached, and other work on saves, witnesses and terms. One run each on four busy cores separates the groups from those:
alone they took the pause from 81 to 27 s and the resume from 71 to 31, but 268,000 forks from 31 to 33. So the storm's gain is probably placement's; that was not measured alone.

**What was left,** for [waves.md](waves.md). A host still opens, commits, closes and witnesses for every 32 sandboxes that it pauses, and claims and witnesses for each family that it resumes: about 20,000 and 17,000
transactions beside the renewals. Uploads of 128 were not tried: a small upload commits only at its end, so a host of one core would save nothing for half a minute.
Raising the witness and closing the upload inside the commit would halve the count without that cost. Even an etcd that cost nothing would miss the aims on this rig,
where the hosts alone need 14 s of five cores for a pause. A destroy by label still writes a tombstone's index entry for each member, and took 30 s for 268,000 on four cores.
