# `lost_calls` lists a retried call that was saved

**Ids:** CF-4. [An independent check](../runs/check-of-17b9944e.md#cf-4-lost_calls-lists-a-saved-command) found it. It is fixed, but for the narrow case below.

**How it shows.** The answer to a command's first try is lost, a retry gets the result, and a pause saves the sandbox. After `recover`, `lost_calls` has the command, and a replay is `Diverged`. The same went for writes, and for the Go client.

**Cause.** A host gave a repeat no number, so the client could not compare it with the saved count.

| Option | |
|---|---|
| Give a repeat the present count, as an upper bound | A key that is repeated after a save and another change would still be listed. |
| Store each key's number | It needs a stored field, and doubles what keys take in each save. |
| **Keep the numbers of the latest 4,096 keys in memory** | Taken. For a key from before the last resume, the count of that save is a bound which every later save meets. A client remembers no more calls than that. |

The number comes in a field of its own, `first_number`. In `number` it would have placed a repeat of another handle's key among calls that had begun long before it.
A retry that arrives while its first try is still starting the command is given none, since the bound would be wrong for it. That call is listed as before, and refuses a replay if a save may have it.

**Cost.** 16 bytes of a host's memory for each of a sandbox's latest keys.

**Tests.** `test_a_retried_call_is_lost_only_if_the_save_lacks_it`, and `ListsNoRetriedCallThatWasSaved` of `TestRecover`.
