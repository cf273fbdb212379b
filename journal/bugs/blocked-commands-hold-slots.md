# Calls to sandboxes whose pause is waiting take all of a host's slots

**Ids.** FLT-2. **Found** by the check of 8c5bf625 on 40 hosts. It is fixed.

**How it showed.** A pause waited for the store, and workers called its sandboxes. Four other sandboxes' commands had no answer after 40 s, on a host that was 4% busy.

**Cause.** A command was given a slot, and only then waited for its sandbox. The meter looks only at running commands, so the slot counted in full, or by what the sandbox's previous command had wanted.

**Fix.** A command of a sandbox that is stopped for a pause stays in the queue, holds nothing, and counts as no backlog. One that has a slot already gives it up while it waits for a capture,
for its turn at memory, or for a wake during which the store or the disk is slow.

**A wrong guess.** Only not counting such slots would have granted every waiting command. If the pause then failed, they would all have begun at once, and their own timers would have run.

**Tests.** `TestCommandsThatCannotBeginKeepNobodyWaiting`.
