# Stubs were written into data that lies in the text

**Ids.** RT-3, and BT-4 in its first fix. **Found by** the independent checks of afa1f0ce and of that fix.

**How it showed.** A program that carried another by `.incbin` wrote out a copy with 85 wrong bytes.

**Cause.** Outside known functions, the search took any bytes for code that looked like it.

**Fix.** A site needs evidence that it is run where it lies; `stubs/data.go` has the rule. Other sites are still found, and marked as spared, so a capture recognises the jumps that an older build has put there.
The mark is a spare bit of `Site.calls`, which older builds ignore. `Findings.edition` is 2 for such a search, and a file whose saved findings are older is searched again.

**What was rejected.** Sparing all that the unwinding tables leave out would take the stubs from musl, Go and plain assembly. Following every function's symbol failed the test:
gcc puts `register_tm_clones`, with its indirect jump, just before a file's own text.
Following only direct calls took the stubs from a thread's function in C with no unwinding tables (BT-4). An address that unlisted code takes is now followed if what is there calls other code of the file.

**What is left.** Bare machine code that is kept as data is still taken for code if no table lists the file's runtime, or if the code before it seems to run into it. Code that is both run and read shows its jumps.

**Cost.** Unlisted code that is reached only through a pointer in data, or that calls nothing, gets no stubs, as in KN-32. Of 2,356 programs and libraries, with Chromium, rustc, node, Go with and without cgo, and static glibc and musl, none lost a site.
A file with an unlisted site has its text read a second time, unless its runtime is unlisted.

**Test.** `DataInTheTextIsKept` and `SoDoesAnUnlistedCallback` in `TestStubsDoNoHarm` (`internal/sandbox`), which failed without the fix.
