# A watch in /sys refused every save, and a blocked timer's signals multiplied

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** TC-6. Parts of it are open. An independent check found both.

**How it showed.** A sandbox could never be paused while a program had an inotify watch on something like `/sys/fs/cgroup/memory.max`, and the error named no process.
And each restore queued one more signal of a periodic POSIX timer whose signal was blocked: four after three parks, where Linux queues one.

**Cause.** The search for a watch's path passed over `/sys`. The timer's pending signal was restored as a copy, which the timer does not know for its own.

**Fix.** `/sys` is searched. A watch in `/proc` on a file that is not open is still refused, now naming its process: those files get new numbers whenever they are looked up afresh.
The timer's signal is left out, and the timer is set for the end of its last period, so that it fires at once and keeps its phase.

**Test.** `keeps_inotify_watches_in_sys` in `fds/testdata/objects.py`, and `TestMemorySurvivesSteps/blocked_ticks`. Both failed without the fix.
Expected to fail: `test_a_watch_in_proc_is_saved` in [test_kernel_state.py](../../sdk/python/tests/bugs/test_kernel_state.py).

**Cost.** Such a signal comes back last among those of its number. Only a timer on `CLOCK_MONOTONIC`, or one that is known to be set for a time on the wall clock, can be set in that way. Any other still queues a second signal.

**Attempts to break it.** An independent check reran the first cases, which held but for the watch in `/proc`, and seven blocked timers of a process and its
threads on three clocks, which each kept one signal. But the first form made every timer fire at once, and two deadlines broke that were right before (BP-2): an absolute hourly timer on the wall clock came back
1,801 s off its hour, and a monotonic one that was set again while its signal waited came due a whole period early. A signal too many is the lesser harm, so such timers are as
before; `ticking_timers_keep_their_deadlines` failed with the first form. And of 139 watches on everything in `/sys`, a restore lost 13 in silence (BP-3), as handles repeat in that overlay.
The program's own inotify is now asked which watch a file there has, and the test watches all of it.
Another check reran BP-2's script after that, which passes, and timers on three clocks kept their deadlines through forks and a pause. One thing differs: if a timer is set again or disarmed while its signal waits, this kernel drops that signal, but a restored process gets it.

**Also expected to fail,** under `make known`: two rows of `test_a_blocked_periodic_timer_queues_one_signal` and `test_the_waiting_signal_of_a_disarmed_timer_is_dropped` in [test_clocks_and_proc_mem.py](../../sdk/python/tests/bugs/test_clocks_and_proc_mem.py).
