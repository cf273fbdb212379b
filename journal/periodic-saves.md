# Periodic saves

**Problem.** When a host dies, its rollouts go back to their forks, as nothing saves a running sandbox unless its caller does.

## Design
`save_every` is a snapshot's capture, trial and upload, committed as the sandbox's saved state under no name. The last one's packs are then garbage.

- **Between calls,** so that the state has whole commands, and its log says which. A call that begins at that very moment can be in it. A wait for a [service](services.md) counts too, as an agent inside makes its whole rollout in one call.
- **Changed** means that there has been a call, that the last capture found a thread busy, or a timer that is now due, or that there was a connection. CPU time would not do: a capture itself uses some, and a job can write a file in a millisecond.
- **Idle priority.** Goroutines have none. So a save waits while the host is busy, and its capture gives way to a call. After another period it does neither, or a full host would save nothing.
  It always gives way to a pause, a snapshot or a destroy. One is under way for each four cores, and one more.
