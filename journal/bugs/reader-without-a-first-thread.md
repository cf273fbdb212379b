# A process whose first thread had exited kept reading a file's old bytes

**Ids.** TC-10. An independent check found it.

**How it showed.** After a fork, a program whose `main` had called `pthread_exit` had an inherited file mapped, shared and read-only. It did not see what another process then wrote.

**Cause.** A first write looks for the file's readers in `/proc/PID`, whose mappings and descriptors are empty once the first thread has exited.

**Fix.** It then looks at a thread that lives (`liveThread` in `process/copyup.go`).

**Test.** `TestSandbox/AReaderWithoutItsFirstThreadSeesWrites`, which failed without the fix.

**Cost.** One more `readlink` for each process, at each first write.

**Attempts to break it.** An independent check reran the first script, which passes. Through a fork, and a pause and a fork, they tried such a reader that began before the capture, ran as another user, held only a descriptor, or kept making threads, and a writer that called `chmod` first or had a limit on file size. All held.
