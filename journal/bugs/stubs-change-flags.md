# Stubs changed the processor's flags

**Ids.** RT-2. **Found by** the independent check of afa1f0ce.

**How it showed.** Safe Rust that calls through rustix took the wrong branch in a new sandbox. Linux keeps the flags across `syscall`, so LLVM compares before the call and branches after it.

**Cause.** Stubs were allowed to change the flags, and the shared routines answered in the zero flag.

**Fix.** A stub of the second edition saves the flags around its routine, and reads the answer from `ecx`. Captures move threads only within the routines, whose bytes are unchanged, so this needs no new level.
The first edition's stubs, and those that finish a transfer or keep a receive's timeout, have bytes that a level has fixed. They are not used where the code after the call evidently reads the flags.

**What was rejected.** Passing over all such sites would show rustix other file numbers than the C library. `popf` would leave the trap flag set after a debugger has stepped through a stub, so `sahf` and an addition restore the flags.

**What is left.** A process that an older build has given stubs keeps them until it runs another program.

**Cost.** Nine more instructions and 8 more bytes of stack for each redirected call. glibc's stubs still fit in 8 KiB. Where the flags are read, a transfer that a stop cuts short returns its short count, and a socket's timeout starts afresh.

**Test.** `FlagsAreKept` in `TestStubsDoNoHarm` (`internal/sandbox`), which failed without the fix.
