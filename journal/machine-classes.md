# Which hosts can take a snapshot

## Problem
A running program has bound itself to its machine: it holds addresses in the vDSO, and has chosen code by CPUID. The
fleet mixes two kernel builds, about half each, and both vendors. A preempted job must come back somewhere.

## The vDSO
**First version (ef1f65e): require the same build.** Simple and exact, but half the fleet would refuse every snapshot.

**Kept (ecf256c): a proxy.** Under another build the old vDSO comes back as plain memory, with the entry of each function that
reads kernel data patched to jump to a page of thunks, and from there to the real one. CRIU does much the same. Ours differs in
three ways:
- The state carries the old symbol table, so no ELF from a sandbox is parsed.
- A later move rewrites the thunks and adds nothing, so a chain of any depth costs two jumps.
- A thread caught inside the vDSO is let run for some microseconds and stopped again, up to 40 times. If it is still there, the
  snapshot needs that build after all. We did not single-step it: the kernel resets the handler of an ignored SIGTRAP, and a
  program can put its own code in its vDSO.

The tests force the proxy on half of all moves, with the old data pages unmapped. That is on one kernel; it shows the
patching, and not a difference between kernels.

## The processor
A snapshot needs every feature of its host that programs choose code by. We leave out those that only code built for one
processor uses (`class.go` lists them), since sse4a alone would keep every AMD snapshot off Intel. So an AMD snapshot should fit a
recent Xeon. The other way is refused where the Xeon has waitpkg, avx512_fp16 or rtm. XSAVE areas are stored by component, as the
vendors put AVX-512 at different offsets. Both are covered by unit tests only.

## More registers are not harmless
We had assumed that a processor with more features can run whatever one with fewer can. It cannot. glibc's loader works out at start-up how much
stack it needs to save registers while it binds a symbol, and later saves whatever the present processor has. In an outside check a Python server
that was paused on AVX2 and resumed on AVX-512 died of SIGSEGV in `ld-linux` at its first request, 3 times of 3.

1. **Rewrite the loader's word at a restore.** It worked in that check, and keeps a fleet in one class. But it needs to know one program's
   data, version by version, and writes to memory that we promise to restore byte for byte. It would also miss signal stacks sized by `AT_MINSIGSTKSZ`.
2. **Refuse the move.** Chosen, as CRIU does. A fleet splits into an AVX2 and an AVX-512 part for snapshots with processes.

A sandbox that was paused on an emulated Haswell was then refused on a real AMD with AVX-512, by the name `avx512f`.
`test/stock/processors.sh` does that both ways with numpy 2.2.6. Each move was refused by name, each sandbox then answered rightly where it had begun, and a snapshot without processes ran on both.

The register sets are those that the loader saves: AVX, MPX, AVX-512 and APX. MPX is recorded only for this purpose, so a snapshot can still leave a processor that has it.

## Signal frames
A running handler's frame holds an address that may be in the old vDSO, and vector registers in the old layout, where no conversion
reaches them. A program that was nearly always in a handler, called from a loop of `clock_gettime`, died at a move. Capture now looks
for frames on the stack of any thread that has a handled signal blocked, and treats them as it does a thread inside the vDSO. The vendor
is one more feature, which only such a snapshot needs.

## A reading of the clock, cut in two
We thought that a thread left in the vDSO was safe under the same kernel build. But `TestBusyProgramsDoNotNotice/handlers` saw its clock
go backwards, once in `make test` and once in 320 runs of its own. The vDSO reads the host's time and then adds the
sandbox's offset, and a restore in between changes the offset. On another machine the reading would be out by the difference of their uptimes.
Holding a thread at random places in the vDSO and moving it showed the fault in 1 of 60 moves.

Running such a thread on under ptrace does not get it out: tracing is so slow that the next signal is due when its handler returns. So the capture
lets go and tries again. The first version gave in after 25 tries, which a program that kept moving reached in 49 of 80 runs of
`TestNoCaptureSplitsAReadingOfTheClock`. Now only tries that find the same registers count. On a starved machine that program was then
refused for 10 s, as 95% of its interruptions fall in the vDSO. But 77% fall just after `rdtscp`, from where the vDSO starts again by itself, so those
are no longer refused. Refusing a thread that stays
there for good would be safe, but would make its sandbox impossible to pause, for a fault that needs a stop within a few instructions.

## Why there is no common baseline
A baseline is safe only if programs cannot see beyond it. A miss is a SIGILL after a move, which passes for a failed test. We wrote a
tracer that turns on CPUID faulting after each `exec` and answers the instruction itself, and ran Debian 12's programs under it on an
AMD EPYC. No Intel machine was to hand.

| Program | What asks CPUID, beside the C library's loader (43 times) |
|---|---|
| `wc -l`, `cksum`, `zstd`, `gcc -march=native` | the program itself |
| Python with `hashlib` and `lzma` | libcrypto and liblzma, as they are imported |
| numpy | its own module, libgcc, libgfortran |
| curl | libcrypto, GnuTLS, Nettle |
| apt-get | libgcc, liblzma |
| node, go, java | their own code; the JVM 274 times from code that it has generated |

- **Environment variables** such as `GLIBC_TUNABLES` reach one library each. We know of none for `wc`, `cksum`, libgcc or liblzma, so they
  do not cover even the `base` image, and `env -i` drops them all.
- **CPUID faulting** is switched off by every `exec`, and a library may ask at any time, so every thread must be traced for life.
  That ends gdb and strace. Running `/bin/true` took 8.1, 8.8 and 8.3 ms under our tracer, which also looked up each caller, against 1.4, 1.2
  and 1.3 (at a load of 250). And it is not invisible: a program that asked with SIGSEGV blocked **lost its SIGSEGV handler**, which the
  kernel resets before the tracer hears.
- **`XGETBV` cannot be trapped.** Under the tracer it still reported AVX-512 state, and signal frames keep the real layout.

So a setting would promise what it cannot keep. Under a hypervisor the mask belongs in the VM's CPU model, and Forkyard then sees one
set of features. Otherwise a snapshot goes only to hosts that have all of its host's.
