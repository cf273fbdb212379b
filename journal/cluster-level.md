# The cluster's level

## The problem
Formats had versions, and nothing used them but a refusal after the claim ([TO-3](bugs/upgrade-loses-processes.md)). A change that kept its version was worse. Comparing this tree with 4cffd5c6 found three:

| Written since 4cffd5c6 | What 4cffd5c6 makes of it | Now |
|---|---|---|
| A removed directory's name with its removed parents | `Incompatible`, from a failed `mkdirat`. The test of mixed roles failed so. | Level 2 only |
| `Pending.aborted` | A reset connection comes back as closed (read) | Level 2 only |
| `Packet.to` | Dropped, which is what it did before | Any level |

So builds must be able to run side by side, and to go back, until somebody says otherwise; and after that an old janitor must not collect by roots that it cannot read.

## How code learns of it
| Option | Verdict |
|---|---|
| Each feature asks the ledger when it is used, and adds its own bit to the save's needs | A level that rises between a capture's steps gives a save that is half of each, and whoever forgets the bit is not told. |
| **A sandbox has one level for its life on a host, and every save is marked with it** | Chosen. A feature is one comparison. The cost is that a sandbox gets the new fixes only at its next resume. |

The mark is a bit in the needs, which 4cffd5c6's gateways and hosts already refuse if they do not know it. Saves without processes had no needs at all, and a needs of that bit alone
read as "a processor without AVX". `Compatible` now asks that only of needs that name a processor's feature.

## Shutting out a build that knows of no level
4cffd5c6 cannot be changed, so the bar is made of what it already checks. All its writes but renewals go through lanes, and it compares the cluster's id when it opens one, and before it reads roots.

| Option | Why not, or what it adds |
|---|---|
| Refuse to raise while an old role is registered, and no more | A frozen janitor has been fenced and is on no list. It registers again when it wakes. Gateways never register. |
| Write records of version 3 | 4cffd5c6 then refuses each new record, but can still fence, and commit over the old ones. Every record would have to be rewritten at once. |
| Move the keys to a new prefix | Not atomic, and an old janitor would see no roots, and collect everything. |
| Change the value of `fy/cluster` | **Used.** One that is running opens no lane, and its janitor exits. But one that starts later adopts the new value. |
| End that value in `/.level-2` | **Used.** The late one puts it before every object's name, and its own store code refuses a part that begins with a dot. So it cannot delete. |
| A member record that it cannot decode | **Used.** Its gateway and host do not start, its janitor sees nobody to fence and is never first, and no old gateway can ask it to collect. The key's name is the error message. |
| Delete the old lanes | A late copy of the request that opened one would make it again, and the role would adopt it. |
| Overwrite the old lanes | **Used.** Without this step, the test's old gateway deleted a snapshot and made a sandbox after the raise, and the old janitor ran on. |
| Leave `fy/floor` set, which keeps 4cffd5c6 from registering | A restore of etcd needs that key, so new builds would need a second one, chosen by a level that they may not have heard of yet. |

The order is: bar, close lanes, mark old members dead, and only then put `fy/level`. So no new format is written while an old role can write, and a raise that is cut short can be repeated.
New roles say their level in their lanes, so theirs stay open, and no commit of theirs is left in doubt.

**What is left.** A janitor of 4cffd5c6 that starts later can register, and write its `--capacity`, as any janitor does. New roles pass it over, and `status` names it. A sweep that had read its roots before
the raise may finish its deletions. That is safe: a pack that no root reached then is never reached again. Builds from this one on read the number in `fy/cluster`, and stop with `ErrTooOld`.

## Tests
`test/upgrade` runs 4cffd5c6's real roles: running, frozen across the raise, and started after it. A first form of that test froze a host's daemon to have something to fence. Its warden killed it, as it should;
the test now registers a member that never renews.
One run then lost its frozen janitor, with nothing in its log, at the moment when the shell that had started the test in the background exited. A stopped `sleep` died of `SIGHUP` in the same way.
Old roles now have process groups of their own, as those of `up` do.

## Only neighbouring releases mix
At 0.2.0 the code wrote three levels. 38 checks in 33 files, a second way to copy files in builds, and a writer of the first edition of stubs existed so that builds before 0.2.0 could run beside it.
Every change for speed would have had to work in all three modes. They are deleted, and a build now writes only its own level and the last release's, as etcd does. Every reader stays.
Users lose a rolling upgrade that skips a release. They can stop the cluster instead, which pauses its sandboxes.

A role raises a cluster that is below level 3 as it opens the ledger. The hard part is to know whether older roles still run, as no janitor of the new build can have marked them dead.

| Option | Outcome |
|---|---|
| Refuse as `raise-level` does, by the list of members and gateways | Rejected. A stopped gateway is listed for a day, and only a running gateway removes it. A host that crashed stays live until a janitor runs. The new build could never start. |
| Always force | Rejected. An operator who upgrades one role at a time, as before, would lose every running sandbox. |
| A flag that forces | Rejected. Every upgrade that skips a release would need it, so it would protect nobody. |
| Watch the members' renewals for twice the time in which a janitor would fence them | **Used.** A member that stays silent for so long would have been failed over anyway. Gateways count only if some member runs, since a gateway alone holds nothing. |

The raise used to write its bar on every attempt, and to require that revision in its last step. With hundreds of roles starting together, each would have made the others begin again. Now it writes the bar only if it is missing.
`raise-level` also passes over the gateways that an earlier raise has shut out, or their entries would have held up the next raise for a day.

Three tests of `internal/sandbox` made level 1's saves with this build's own writer. The one that matters, that such processes keep their numbers and get stubs of both editions, now uses the real 4cffd5c6 in `test/upgrade`.

**Wrong guesses.** A host did not exit as the other roles did: its warden took the refusal for a crash, and started it again for ever. The daemon now exits with a code that ends the warden too.
The test of undoing an upgrade then found `raise-level` refused by gateways that had long stopped. They had listened on port 0, so each restart left another entry. The tests now keep one address, as a real gateway does.

## Level 4
Level 3 is pinned at 7865d2df. A list of fields shows that none has changed its meaning, but not that a new one stays unwritten until the level is raised.
Undoing an upgrade shows that for saves, which 0.2.0 refuses if they have an unknown field. It shows nothing for records, from which 0.2.0 drops such a field in silence.
So `test/upgrade` reads every key in etcd and the state of every save, at level 3, and fails on any key, field or enum value that 7865d2df lacks. To prove that the search works, it must find level 3's fields when it is given level 2's list.
It sees only what its workload has stored, so each new field needs a call in `useEverything`.
