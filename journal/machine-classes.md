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

## Why there is no common baseline
A baseline is safe only if programs cannot see beyond it, and a process has no way to make CPUID lie:
- CPUID faulting is switched off by every `exec`, and turns the instruction into SIGSEGV, which takes a tracer or a handler in each
  program. Tracing everything cost 60-70 us a signal and broke gdb (`memory-mapping.md`).
- `GLIBC_TUNABLES` masks glibc alone. OpenSSL, numpy, V8, the JVM and Go each have a switch of their own, other libraries have
  none, and `env -i` drops them all. A miss is a SIGILL that passes for a failed test.

Under a hypervisor the mask belongs in the VM's CPU model, and Forkyard then sees one class.
