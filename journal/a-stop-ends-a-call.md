# A stop ends the call that a thread is in

**Ids.** UC-3, UC-4, KN-26, KN-33. Each keeps its marked test.

Nothing stops a thread inside a call. ptrace and both freezers send it back to user mode, as a signal does, and what the call held is gone before we can look: its reference to a file, its timer, its place in a message.
We make the call again, or finish it. A refusal cannot help, for two reasons. The harm is done by the stop itself, which comes first. And a fence or a hold must stop a sandbox whatever it is doing.

| Id | What is lost | Why it cannot be put back |
|---|---|---|
| UC-3 | The description that a call waited on, once its descriptor is closed | The call's was the last reference. `/proc` names only the number, and `pidfd_getfd` needs a descriptor. Where the number now leads to a file of the disk the call gets `EBADF`; a socket or pipe of the same kind cannot be told from the old one. To refuse whenever the number is free would meet every test fixture that closes its listener under a thread |
| UC-3 | That a call began before `O_NONBLOCK`, a rename or a `munmap` | A call is made again from its arguments, and none says so. `SIGSTOP` does the same on any Linux |
| KN-26 | The rest of a traced thread's write, at a hold | Hiding a thaw takes ptrace, and a thread has one tracer. A hold that is our fault is reported. One for the sandbox's own growth is not, or any sandbox could earn an excuse with a debugger |
| KN-33 | The size of the room for control messages | The kernel has overwritten it by the time the thread stops |
| KN-33 | The timer of `VTIME` | It runs only once a call has its first byte, so the rest could wait for ever |
| KN-33 | A reading of the clock under a handler that waits in the vDSO | It lies in registers that differ with each build of the kernel |
| KN-33 | What is left of a socket's timeout | No call takes it. A wait in `ppoll` stands in for a lone thread that receives. With threads that broke cancellation, and for a send it turned successes into `EAGAIN`: [both were tried](bug-calls-after-restore.md). The timeout is late, and never early |

## What more code in the program could end
These are not shown to be impossible, and stay open. Each needs a new stub in the program's memory, whose bytes become a format for good.

| Id | What | The stub that it needs |
|---|---|---|
| UC-4 | A half-done TCP transfer takes the error of a later reset, which cannot be put back | One that waits in `ppoll`, and skips its call on `POLLERR`. Every blocked upload would go through it, at every stop, to turn `EPIPE` into `ECONNRESET` |
| KN-33 | `sendmmsg` on a stream, and calls with iovecs that peek or wait for a minimum, return short, as after any signal | One that walks the program's messages and mends their counts |
| KN-33 | A stop and a continue no longer end a lone thread's receive that has a timeout | None: taking out the wait in `ppoll` would end it, and bring back a timeout that frequent stops put off for ever |
