# The janitor of a restore test destroyed the real cluster's sandboxes

A review of 7865d2df found it, in 3 runs of 3. It is a sibling of [OT-7](drill-beside-the-cluster.md).

**How it showed.** An operator restored a backup of etcd with its own copy of the store, and destroyed a sandbox there. The test's janitor reminded that sandbox's host of the tombstone, and the real sandbox was gone.

**Cause.** A backup lists the real hosts and janitors, and they accept any role that has the cluster's keys. OT-7's fix had guarded only the gateway. A search for every place where a role dials a member found four more ways:

| Who | Did what to the real cluster |
|---|---|
| A janitor | Asked its janitors to compact and to check. A check answered from the real store would have passed a bad copy. |
| A host | Read chunks from its hosts, which also hides a bad copy. |
| A gateway | Made six calls outside its guard: reservations, notes of waits, fetches, usage, past logs and the list of running sandboxes. |
| A gateway that kept running while a newer backup was restored | Took each host's later beat for a renewal, and then made any call. |

**Fix** (`ledger/own_members.go`). The view of the members says whether each has been seen to register or renew in this etcd, and gateways and janitors call no other.
A restore interrupts etcd, so a view that follows a failed request or a gap of 5 s proves nothing by itself. Two such views in a row do, so that a slow etcd shuts no new host out.
A host's view has no beats, so it reads their keys only while some listed host is unproven.

| Other options | Why not |
|---|---|
| The janitor remembers each host's beat at its first call to it | That delays every first call by a renewal, and two tests of expiry failed. |
| The host checks the caller | A copy has every secret that its original has. |

**Cost.** A janitor that has just started calls no host for up to 1.5 s. A host that has just started may lack some peers for 3 s, where it had all after 1 s.

**Tests.** `TestADrillsJanitorDestroysNoRealSandbox` and `TestNoRoleOfADrillCallsAHostOfItsBackup` failed without the fix. `TestANewerBackupsHostsAreNotTakenToRenewHere` has the repeated restore.
The second grew weaker when silent hosts came to be suspected after 6 s, whatever their lease, since nobody calls a suspect. It now runs a janitor only while a host has its store confirmed, and counts only if the backup's hosts are still live at its end. It fails if either the gateway's check or the host's is taken out.
