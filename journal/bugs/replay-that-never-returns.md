# A replay never returned after a command with a file as its input

**Ids.** REC-7, class E. It is fixed. **Found by** the independent check of 8c5bf625, in 5 of 3,936 recoveries.

**Cause.** If a command's exit overtook the answer to its last input, the Python SDK cancelled that call. The replay left it for the caller to repeat, and waited without limit for a command that never got the end of its input.

**Fix.** `exec` waits for that answer, which has the call's number. In both clients, an end that the caller has seen also answers the input before it.
A replayed command has four times as long as it took, plus `queue` or a minute, and then the replay is `Diverged` unless the sandbox is paused.

**Cost.** Such an `exec` may return one round trip later.

**Test.** `test_input_whose_answer_is_overtaken_by_the_exit_is_replayed` and `test_a_replay_whose_command_never_ends_is_raised` failed without the fix. Go's limit has no test.
