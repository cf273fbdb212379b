# A pause with a deadline saved a few siblings of every group, and no whole group

**Ids.** LEA-9. **Found by** the check of 8c5bf625 on leases.

**How it showed.** Six groups of 16 had 22 s on a store of 8 MB/s. None was saved whole.

**Cause.** Three or more uploads shared the store's bandwidth, and each took its members in any order.

**Fix.** Members enter their upload in the order of their ids. Under a deadline a group of over 24 MiB begins only once the one before it has nearly been stored, or has found the store quick or idle. The same case now saves two whole groups.
Letting the next begin when the last member had been added would not do, since an upload has up to 32 MiB in flight.

**Test.** `test_a_pause_with_a_deadline_saves_one_family_after_another`.

**Cost.** A store that takes over 0.5 s for a pack because it is distant, and not because it is full, gets one upload at a time from each host under a deadline, where it got three or more. That was not measured.
