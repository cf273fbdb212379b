# After a long stall, a job that had nothing to do interrupted the next command

**Ids:** CI-3. **Found by** CI, in `AJobThatCouldNoticeAFaultInterruptsTheNextCommand/Serving`.

**How it showed.** A server waited in `accept` through a hold of 1.2 s, which it cannot notice. The next command was `Interrupted` all the same. Repeated by itself, that case failed 4 times in 600, and more often on a busier machine.

**Cause.** A thaw catches each thread, and does not wait for one that sleeps in the kernel. It told those by the state in `/proc/PID/stat`. Under cgroup v1 that was seen to be `D` for an instant, in a thread that had stopped a moment later.
From the kernel's source as we recall it, the freezer sets that state once more before it finds that it may go. The thaw then ended without having judged the thread, and in doubt a thread has work.
By reading, it also let the other threads go early.

**Fix.** A thread in that state counts as runnable if `/proc/PID/syscall`, which asks the scheduler, says so, or if it has stopped since.

**Test.** `TestFaultsThatJobsMeet/EveryThawFindsASleeperAtRest` thaws 1,500 times. Without the fix it failed five runs of six. The test that showed the bug is unchanged.

**Cost.** Two more reads of `/proc` at each look at a thread that a thaw finds waiting. Not timed.

**Attempts to break it.** An independent check fenced a real host five times. None of 40 idle sandboxes was interrupted, and all of 10 busy ones were. The test also passed under cgroup v2.
