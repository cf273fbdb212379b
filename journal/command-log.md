# The command log is part of a sandbox's state

**Problem.** "Why did this rollout score 0?" had no answer: output could be attached to only for a while, and only by a command's id.

**Options.** Only the first was built.
- In the table of commands that every capture already saves. It follows forks, pauses and rollbacks with no code of its own, and etcd holds none of it.
- In a file in the sandbox. The program under test could read or forge it, and it would change `diff`.
- In etcd, or shipped by gateways. That outlives the sandbox, but a tool call would no longer touch only its host.

**Cost.** `BenchmarkLog` adds 1.6 µs to a command that succeeds and 5.5 µs to one that fails; an empty call takes 3,400. Entries are kept encoded in one
slice of at most 32 KiB, which has no pointers for the collector and which a capture shares. Each sandbox has its own copy, also when it is parked.
In `bench smoke`, 94 sampled sandboxes had logs of about 2.8 KB at the median and 4.7 KB at most, or 350 bytes a command. The main job was not run with and without it.

**What follows.** The log ends with its sandbox, so Harbor's provider writes it into the trial's directory. A lost sandbox shows the log of its last save.
A build's commands are left out: their output may show a build argument, and every user of the image would inherit it.
