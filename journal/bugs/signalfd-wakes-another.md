# A signalfd in a shared epoll no longer wakes its process

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** WC-6, ZC-3. It is fixed in part. **Found by** an independent check.

**How it showed.** A parent made an epoll and forked. The child added a signalfd and waited. After a fork or a park, its signal did not wake it.

**Cause.** A signalfd wakes an epoll for the signals of the process that added it. `fillEpolls` (`fds/epoll.go`) has the first holder of the epoll add it, which is the parent. By reading, an orphan that has inherited a server's epoll can come first too.

**Fix.** Each signalfd is added by the first process that has both it and the epoll open.

**Still open.** If the parent has both open too, it is still the one. The kernel does not show who added a watch. To guess from the threads that wait could break programs that restore well now, so that has not been tried.

**Test.** `keeps_a_signalfd_with_the_child_that_added_it` in `fds/testdata/strays.py` failed before. Of `test_a_signalfd_wakes_the_child_that_added_it_to_an_inherited_epoll` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py), the row `child` passes. The row `parent` is **expected to fail**, under `make known`.

**Cost.** A restore looks through the descriptor tables once for each watch on a signalfd.

**Attempts to break it.** An independent check had two children each add a signalfd to one epoll, as a one-shot that had fired. Both were woken after a park and a fork, and neither at db5afb69. But a parent that has added a signalfd, and has closed it while its child keeps it, is no longer woken, and at db5afb69 it was (ZC-3).

**ZC-3 is open.** `holderOfBoth` picks the child. No fix was tried: that parent could not read the signalfd, and the old bug was worse. `test_a_signalfd_wakes_the_parent_that_added_it_and_has_closed_it` is expected to fail.
