# The first capture crashed a thread that waited next to a call site

**Ids.** MEM-10. **Found by** the review of 20b9ba7.

**How it showed.** A thread waited in `read` through `mov %rcx,%rax; syscall; ret`. After a snapshot its process died of `SIGILL`.

**Cause.** A thread that waits in a call has the address after it, and the kernel restarts the call two bytes earlier. Where the jump to the stub ended
with the call, the thread was left in place and restarted inside the jump. The test found a sibling: a thread in a call that ends where a site *begins*
was moved to the stub's start, and restarted two bytes before the stub.

**Fix.** The first is moved into the stub, and the second is left where it is.

**Test.** `TestMemorySurvivesSteps/blocked_at_end_of_site` and `blocked_at_start_of_site`. Without the fix they died of `SIGILL` and `SIGSEGV`.

**Cost.** None.

**Attempts to break it.** An independent review tried threads that waited in `read` in 39 shapes of call site, also while in a handler with `SA_RESTART`, through two
forks. In 34 every thread went on rightly. The library with the five that have a `nop` before the call was refused by name, as leaving no room for a jump.
