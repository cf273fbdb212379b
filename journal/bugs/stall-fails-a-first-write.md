# A stall could fail the first write to a mapped file

**Ids:** KN-50. It came with the fix of KN-1. **Found by** one of the project's tests.

**How it showed.** `TestSandbox/AThreadThatIsSlowToStopFailsNoWriteToAMappedFile` failed once in a whole run of the tests: the write had not happened. Over 250 runs of it alone, or beside copies of itself, passed.

**Cause.** A first write to a mapped file stops the sandbox. If a stall came while that waited for the parent of a `vfork`, we caught every thread in order to hide the stall, and so the child too. The parent
could then never stop, its child looked blocked, and the program was blamed with `ETXTBSY`. Forcing a stall at that moment gives the same result. That the failed run had one is inferred, as stalls are not logged.

**Fix.** A child that we hold is not the program's doing. The write is tried again, as after any trouble of the host's.

**Test.** `TestSandbox/NorDoesAStallWhileItIsAwaited`, which failed with `Text file busy` without the fix. The test that first showed it is unchanged.

**Cost.** Such a write waits out the 10 s of its first try.

**Attempts to break it.** An independent review had a first write to a mapped file wait 7 s for the parent of a `vfork`, and meanwhile fenced the host, stopped its daemon for 2 s, took a snapshot, or paused. Each time the write succeeded and the mapping showed it.
