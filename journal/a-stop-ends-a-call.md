# A stop ends the call that a thread is in

**Ids.** UC-3, UC-4, KN-26, KN-33. What has no cure keeps its marked test.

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
| KN-33 | What is left of a socket's timeout | No call takes it. A wait in `ppoll` stands in for a lone thread that receives. With threads that broke cancellation, and for a send it turned successes into `EAGAIN`: [both were tried](bugs/calls-after-restore.md). The timeout is late, and never early |
| CK-4 | The clean-ups of a thread that is cancelled while our stub finishes its transfer, under `-fexceptions` | The unwinder finds tables only for loaded files, and a stub is none. Without the stub the transfer would end short in every program with threads. |
| KN-33 | That `SIGSTOP` and `SIGCONT` end a lone thread's receive that has a timeout | It waits out its time in our `ppoll`. We stopped and continued each call that can wait for a socket: `poll`, `ppoll`, `select` and `pselect` go on, and only `recv` and `epoll_wait` give `EINTR`. The first has the socket's whole timeout, which frequent stops would put off for ever. The second takes one of the program's descriptors, and leaks it if a handler jumps out |

## What a second stub ended
The stub for transfers makes a second call for the rest of the first. Level 2 has another, of 238 bytes (`process/transfer_stub.go`), for TCP and for the cases that the first cannot finish. Pipes and most Unix sockets keep the first.

| Id | What | Ending |
|---|---|---|
| UC-4 | A half-done TCP receive took the error of a later reset, as the second call had moved nothing itself | Fixed. It waits in `poll`, which takes no error, and after a hangup calls only if `FIONREAD` says that there are bytes |
| UC-4 | So did a send, and the next one raised `SIGPIPE` | An explicit error: the send reports the reset in place of its count. A loop that sends all cannot tell. A `poll` first would leave the race between it and the send, and between iovecs it would wait for more room than the send needs |
| KN-33 | `sendmmsg` on a stream returned short | Fixed. The half-sent message gets a frame of its own, above which the rest wait, and its `msg_len` is mended |
| KN-33 | So did a call with iovecs that waits for `SO_RCVLOWAT` or `VMIN` | Fixed. The frame has a total at which the iovecs end |
| KN-33 | So did a `recvmsg` that peeks | Fixed, with no stub: it is made again |

**A wrong guess.** We had taken each of these to need a stub of its own.
The tests are the rows `readv`, `iovecs`, `peek` and `stream` of `test_a_call_that_is_half_done_finishes_whole`, and the two whose names end in `leaves_a_reset_for_the_next`. All failed before.

**Checked again.** [A later entry](limits-or-bugs.md) finds that most of the arguments here for "no cure" show only a cost, and says which are proofs.
