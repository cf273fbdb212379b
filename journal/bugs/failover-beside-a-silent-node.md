# A failover can take over 20 s if a storage node goes silent during it

**Id.** FN-3. **Found by** the check of 474dba26.

**How it shows.** A host is killed, and one of Ceph's nodes is frozen 11 s later. The sandbox answered after 19.0 and 21.5 s, and after 12.4 and 12.3 with no node frozen. A record had one of 21.8 s. That breaks P31.
afa1f0ce took 18.6 and 12.3 s. Two rounds each do not show whether it is better.

**Cause.** Inferred: about 12 s to fence the host, and then the resume waits the 7 to 9 s in which [Ceph gives the node up](../silent-storage-node.md).

**Fix.** None has been tried.

**Test.** `test_a_failover_is_in_time_though_a_storage_node_goes_silent` is marked as expected to fail, under `make known`. Its store withholds packs for 9.5 s, in place of Ceph. The failover was in time when the trainer had called before the node went silent, as the next host then fetches ahead.
