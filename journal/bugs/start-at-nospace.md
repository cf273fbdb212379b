# No role could start beside a full etcd, and nothing watched the size of etcd's file

Both were found by reading etcd 3.7.4's `storage/quota.go`, and then tried on a real member with a quota of 8 MiB.

**How it showed.** At `NOSPACE` a gateway never became ready, and a janitor said to check etcd's address. So after a restart nobody compacted, and `status` could not say why.
After a compaction the file keeps its size. The quota counts the file and we count the pages in use, so the alarm could return while `status` showed room.

**Cause.** etcd charges a transaction for its dearer branch, and a role's first transaction always carried the writes that found a cluster.
Two more writes stood behind that one: a gateway announces itself before it serves, and a janitor compacts only once it has registered and is the first.

**Fix.** A role reads first, founds a cluster only if there is none, and logs the alarm. At `NOSPACE` a gateway announces itself in the background, and every janitor compacts.
Janitors ask every member for its size every 5 s, and report a file above five sixths of the quota of which under two thirds is in use. A host still waits, as it cannot register.

| Other options | Why not |
|---|---|
| Refuse new records by the file's size | The file never shrinks by itself, so one busy hour would refuse work for good. |
| Defragment automatically | It blocks the member, and needs the role `root`. |
| Ask every member in each role's own measurement | That runs twice a second in every gateway and busy host, and a frozen member would delay it. |

**Tests.** `TestRolesStartBesideAFullEtcdAndSayWhatItNeeds` failed without the fix, at the gateway's start. `TestAJanitorThatStartsBesideAFullEtcdCompactsIt` runs in simulated time.

## When the announcement raises the alarm
**Found by** CI on 5d4a079e, where the first of those tests waited a minute for a gateway. The code was the same in 8c5bf625.

**Cause.** A gateway asked once whether the alarm was raised, and then repeated its announcement for ever. But etcd raises the alarm only when it refuses a write.
So a gateway never started if its own was the first, as after an operator has disarmed the alarm without defragmenting, or if that one question went unanswered for a second.

**Fix.** It asks again after each 5 s in which etcd has not taken the announcement. That costs nothing otherwise.

**Test.** `TestAGatewayStartsThoughItsFirstWriteRaisesEtcdsAlarm` failed without the fix. The older test raised the quota from 8 MiB to 9, but etcd measures its file only at each commit, and in 40 tries that reached 7.8 to 8.6 MiB.
We infer that it passed 9 in CI: with a quota of the file's size, that test fails in the same way. Its second quota is now at least half a MiB above the file.
