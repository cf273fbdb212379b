# Some calls begin again after a restore

**Ids:** KN-33. It is open.

**How it shows.** After a restore a socket's timeout starts afresh, four calls may return short, a ping's reply is lost, and a thread in the vDSO may misread the clock.

**Cause.** The kernel offers no way to read or set how far those had got.

**Test.** Expected to fail:
- `test_a_sockets_timeout_does_not_begin_again` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`
- in [sdk/python/tests/bugs/test_caught_midway.py](../sdk/python/tests/bugs/test_caught_midway.py), run by `make known`: `test_a_call_that_is_half_done_finishes_whole` (all four calls),
  `test_an_unread_reply_to_a_ping_is_kept` and `test_a_process_that_is_stopped_in_the_vdso_reads_the_clock_rightly`, which stops a process at each instruction there

**Fix.** None has been tried yet.
