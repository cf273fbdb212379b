# The memory limit was not always kept

**Ids.** KN-20, HO-17, BZ-3. **Found by** the review of 20b9ba7, and BZ-3 by an independent check.

**How it showed.** Under a debugger a fork held 180 MiB with a limit of 128. And 400 MiB of page tables that replaced the pager's copies between two looks were never counted.

**Cause.** An exact count stops the processes, which a tracer prevents. And it was made again only once the estimate had passed the last counted one, which included the copies.

**Fix.** If the exact count fails, the sandbox is counted as it runs (`EnforceLimitRunning`): its cgroup's pages, less the pager's copies, and the pager's pages at addresses where no process has
one of its own. That errs towards too little, and two counts must agree. A sandbox whose estimate is over its limit is counted again when that falls as well as rises, and every two seconds while it
uses a processor. Page tables count in the choice of the victim.

**Test.** `TestTheLimitIsKeptUnderADebugger` and `TestALateLimiterStillCounts`; both let the program live without the fix.
The second still failed about one run in ten on a busy machine, for a real race: a limiter that was held up just after a count took the sandbox's CPU time only afterwards, and so never counted what had grown meanwhile.
That time is now read as the count ends. With the limiter held at that point by hand, two runs of three failed before, and none of three since.
`TestScatteredChangesAreNotCopied` measures after the heap has been read again, as it did before the pager came. It leaves out the pager's copies of changed pages, which reading must make.

**Cost.** A pool of workers whose copies pass its limit is stopped for a count every two seconds, for at most a fifth of its time.

**Attempts to break it.** An independent review held 180 MiB absent and took 120 more under a limit of 256: plainly, through a memfd, and with one or two processes traced. It was always killed within 6 s.

## The CPU time was read after the thaw (BZ-3)
**Who found it.** An independent check, by reading the change above.

**How it showed.** A limiter that was held up between the thaw and its reading took what grew meanwhile for counted. An idle sandbox then stayed over its limit until it ran again.

**Fix.** `EnforceLimit` calls back while the processes are still stopped, and the time is read there. A count of running processes reads it before it begins.

**Test.** `TestNothingRunsBetweenACountAndItsCPUTime` holds the limiter up for a second in that reading. Without the fix, 0.99 s of a busy loop passed for counted.

**Cost.** The thaw's own CPU time, about 12 µs a thread, now counts towards the next count. So an idle sandbox of over 800 threads whose estimate is above its limit is counted every two seconds, as a busy one is.

**Attempts to break it.** An independent check grew a forked and a parked program past its limit, at once and in steps, and then let it idle. It was killed each time, and one within its limit, with three children and 900 idle threads, was not. The limiter was not held up at the thaw, so the race itself was only read.
