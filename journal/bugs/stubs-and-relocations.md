# Stubs broke text relocations

**Ids.** RT-4. **Found by** the independent check of afa1f0ce.

**How it showed.** Assembly with `movabs rdi, offset name` before a `syscall`, linked by plain `gcc`, died of `SIGSEGV`.

**Cause.** Stubs go in before the loader relocates the program. It wrote the address over the jump.

**Fix.** The search reads the relocations, plain and packed, of a file whose text can have any. An instruction that has one is never moved, so the jump goes elsewhere, and the call is still redirected.
The check had one more lead in assembly: a buffer below the red zone, where a stub keeps its return address. A site is spared if a `lea` shortly before it points an argument there.

**Cost.** The search reads the dynamic section. A relocated `stat` with no other room for a jump refuses a snapshot, by name.

**Test.** `AssemblyRunsAndSeesConstantNumbers` in `TestStubsDoNoHarm` (`internal/sandbox`), which failed without the fix.
