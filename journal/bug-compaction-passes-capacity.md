# A compaction passes the capacity, and fills the store

**Ids:** WO-5. An independent tester found it. **It is open.**

**How it showed.** The store's disk had 1,358 MiB, `--capacity` was 1,330, and 1,064 were stored. Two in five of a paused sandbox's files had been removed. `forkyard gc` filled the disk and failed, at every try, so 330 MiB of waste stayed.
The room that was reserved for pauses was gone until the next collection. With a third of the data, `gc` succeeded. That breaks P45. Nothing was lost.

**Cause.** A compaction copies what is live in a window of up to 8 GiB before it swaps any record (`janitor/compact.go`), and reserves nothing for that.

**Fix.** None has been tried. A window could be no larger than the room that is not spoken for.
That alone would stop compaction in a store that is full, where it is needed most. Janitors would also have to share the room with each other and with hosts, and have no reservations yet.

**Test.** One row of `test_a_compaction_stays_within_the_capacity` in [test_janitor.py](../sdk/python/tests/bugs/test_janitor.py) is expected to fail, under `make known`.
