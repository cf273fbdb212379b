# A compaction passes the capacity, and fills the store

**Ids:** WO-5. An independent check found it. It is fixed.

**How it showed.** The store's disk had 1,358 MiB, `--capacity` was 1,330, and 1,064 were stored. Two in five of a paused sandbox's files had been removed. `forkyard gc` filled the disk and failed, at every try, so 330 MiB of waste stayed.
The room that was reserved for pauses was gone until the next collection. With a third of the data, `gc` succeeded. That breaks P45. Nothing was lost.

**Cause.** A compaction copies what is live in a window of up to 8 GiB before it swaps any record (`janitor/compact.go`), and reserves nothing for that.

**Fix.** A janitor reserves what a step will write, as a host does, and cuts its plan to the most wasteful packs that fit (`janitor/room.go`). It takes half of what is free at most, since hosts hold their writers once none is.
`gc` collects between rounds, so each has more room than the last; under a capacity it makes up to 32 and not 3.

A window no larger than the free room was the first idea, but it would also have narrowed the search for duplicates. And either would stop compaction in a full store, where it is needed most.
A standing reservation for janitors would take room from every cluster that has a capacity. So a compaction may always make one step of a 64th of the capacity, or one pack, even if that is spoken for.

**Cost.** In a full store that step takes from the room for pauses until the next collection, and a pause may wait for it. Only with `--capacity`: a few more transactions for each step.

**Test.** One row of `test_a_compaction_stays_within_the_capacity` in [test_janitor.py](../../sdk/python/tests/bugs/test_janitor.py) failed before.
