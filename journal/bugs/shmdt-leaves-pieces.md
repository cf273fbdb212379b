# `shmdt` leaves most of a restored segment attached

**Status.** Fixed, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids:** GC-4. An independent check found it. It breaks P9.

**How it shows.** A program attaches a System V segment, and makes one page of it a guard with `mprotect`. After a fork `shmdt` returns 0, but detaches only the pages below the guard. The rest stays mapped. With no guard it detaches all.

**Cause.** `attach` (`fds/ipc.go`) makes one `shmat` for each mapping. Each of those has a file of its own in the kernel, and `shmdt` takes only the mappings of the first file that it finds.

**Fix.** None has been tried. The pieces of one attachment would have to be moved from one `shmat`.

**Test.** `test_shmdt_detaches_all_of_a_segment` in [test_order_and_segments.py](../../sdk/python/tests/bugs/test_order_and_segments.py) is expected to fail, under `make known`.
