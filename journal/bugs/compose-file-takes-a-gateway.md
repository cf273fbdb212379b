# A small compose file took a gateway's core for ever, or all its memory

**Ids:** GRD-4, CMP-3. The checks of the guards and of compose on 8c5bf625 found it. It is fixed.

**How it showed.** Fifty services that each depend on the two before kept a core busy after the caller had gone. One anchor of 500 KB, used 1,900 times, took 3 GiB,
and the client's retry took that to the next gateway. Wide ranges of ports, long chains of `extends` and deep lists did the like.

**Cause.** The gateway ran compose-go in its own process. The library takes no context, and several of its steps are quadratic or exponential. Our guards each counted one kind of input.

| Option | |
|---|---|
| A guard for each kind | There were three already, and the check found seven more kinds. |
| **A process for each request, under `RLIMIT_DATA` and `RLIMIT_CPU`, four at a time** | Taken. It bounds the kinds that nobody has found. It ends with its caller, and sees none of the gateway's variables. |

Too many services are also refused before the library looks for cycles, since a real project can have that many and should hear why.
A `.dockerignore` is matched in the gateway as before, but now stops when its caller leaves.

**Cost.** A read starts the program once more, which took about 45 ms on a busy machine. A create reads two or three times, as it learns which files to send.

**Tests.** `TestNoFileTakesTheGatewaysMemoryOrACore` and `TestAReadingEndsWhenItsCallerLeaves` both ran into their timeouts before the fix. `TestALongIgnoreFileIsGivenUpWhenItsCallerLeaves` needs the new argument, so it was not run before.
