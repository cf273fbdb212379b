# Pauses that were refused: half-read listings, and debuggers

A refused pause is worse than a refused snapshot: when a host stops, the sandbox is lost. Three ordinary things refused one.
`find -exec` and `grep -r` were waited for because of their device numbers, which the [stubs](stubs.md) have cured.

## A half-read listing
The upper layer lists a directory in the order of ext4's hashes, and a fork lists it by name. So the rest of a listing was no longer the tail of anything, and the capture was refused.
glibc reads 32 KiB at once, so that took about a thousand names; musl reads 2 KiB.

| Option | |
|---|---|
| Keep every directory's order | It would also make `ls -U` agree between parent and child. But files are stored by name, and lazyfs reads ahead when it sees misses in that order, so a cold `grep -r` would lose that. Ranks would make one new file rewrite all of a large directory's pages; ext4's hashes would add 9 bytes to each entry. Not built, and not measured |
| Filter the names in the stubs | It needs a table for each descriptor, in assembly. Not built |
| **Keep the order of just the directories that are half read** | Chosen |

The capture notes each such directory's names in order. `snapshot.Reorder` gives its entries ranks in the snapshot's tree, and lazyfs lists by rank. The position is then the next name, on any mount.
The rank lies in the high bits of the stored mode, so other trees keep their bytes and hashes.

Two things needed care. An overlay goes on listing the names that a directory had when the listing began, so the next name is the first that still exists.
And `/` and `/usr` are normally cut into three layers, which an overlay lists one after another; a tree with ranks there is shown whole.

**Every other directory still changed its order at a fork,** until [all were given ranks](bugs/listing-order.md), which has replaced the above. Two tries at an order that needs no storing, on Linux 7.3:
1. **Give every upper layer one hash seed, and have lazyfs list by that hash.** Two file systems with one seed did agree (`d a b c`). But an overlay lists its layers one after another. With four more files it gave
   `d a b c e g f h`, where the next fork would give `d e a g f h b c`.
2. **Make the upper layer without `dir_index`, so that the order is that of creation**, which inode numbers would tell. A new name takes the place of a deleted one: `q w e r`, less `w`, and then `t`, gave `q t e r`.

A test that passes in a container cannot depend on the order, as ext4's seed differs from host to host. What is hit is a program that lists a directory twice, on both sides of a fork, and compares the lists unsorted.

## Debuggers: still refused
A capture needs to trace every thread. Two tries, on Linux 7.3, with a tracee that its tracer had stopped on entry to a `write`:

1. **Attach as a second tracer.** `PTRACE_SEIZE` fails with `EPERM`, and `PTRACE_GETREGS` with `ESRCH`.
2. **Have the tracer let go, and attach it again afterwards.** After `PTRACE_DETACH` with `SIGSTOP` the tracee **had made the `write`**, which its tracer was still to decide on. Attached again, it
   was in a group stop, and `PTRACE_GET_SYSCALL_INFO` showed no call. The tracer would take that for the stop that it had left.

Nor is there a request that reads a tracer's options, or tells whether it seized or attached. A gdb that waits at a breakpoint is the easiest case, and might be restored if we recorded every `ptrace` call
through seccomp, and made our own through the debugger's thread. We have not tried that. A capture still waits 5 s for the tracer to end, and then names the process.

## A debugger that starts during a capture
The torture once had strace report `PTRACE_TRACEME: Operation not permitted`. A thread can have one tracer, and for that moment it was us. The window is as long as the host takes to answer the call, which it hears of
for the pager's sake. A test that starts to trace in a loop failed 21 times in 200 snapshots.

An attach now waits until no capture is under way. `PTRACE_TRACEME` cannot, since gdb makes it in the child of a `vfork`, whose parent a capture waits for. So a thread that we find returning `EPERM` from such a call makes it again.
That left 4 failures in 1,000 snapshots, in the microseconds between our attaching and our interrupting, which a lock now closes.
