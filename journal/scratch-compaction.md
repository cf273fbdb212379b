# Compacting scratch

## Problem
Each capture builds on the last, and a scratch pack stays on the disk while one chunk of it is in use. An outside check parked a sandbox of 256 MiB
30 times, rewriting a random quarter each time, and found 2,132 MiB of scratch. On a full host that spent the disk, parks were then refused, and the host froze.

Writing the test showed two more leaks. A chunk stays while one of its 16 pages is in use, so small writes waste far more than large ones. And a running
sandbox that is snapshotted again and again grows in the same way, although all that it holds is in the store too.

## Options
1. **Punch holes where dead chunks lie.** It copies nothing and works on a running sandbox. But it frees only whole chunks: with a quarter of the pages rewritten
   in each round, a chunk of 16 pages lives for about 12 rounds and a page for 4, so about three times the live bytes would stay. Not built.
2. **The `Rewriter`, as in the store.** It keeps every hash, and so has the same fault. Not built.
3. **Copy the live pages out of sparse packs, into new chunks** (chosen). Hashes change, which is harmless for state that nothing else refers to.

A park compacts once the sandbox holds more than twice its live bytes and 8 MiB, and empties the packs that are over a third dead. So it copies at most two bytes
for each that it frees. A running sandbox has pages mapped from its packs and cannot be compacted: it says that it wants to be, and its host parks it when it is idle.
The disk's last capture is only a cache, and is forgotten. A base's [overwritten pages](bugs/scratch-passes-its-bound.md) are allowed for. A base that no relative shares is dropped once a quarter of it is dead, where a shared one stays until three quarters are.

Scratch after 16 rounds, in MiB, for a heap of 64 MiB and 74 MiB in all (`ScratchStaysWithinItsBound`, one run each; the test checks the bound after every round):

| A quarter is rewritten, in pieces of | Before | After |
|---|---|---|
| 64 KiB, and the sandbox is parked | 336 | 85 |
| 4 KiB, and it is parked | 518 | 67 |
| 64 KiB, and it is snapshotted | 351 | 73 |

"Before" is with compaction switched off, but already with the new rule for bases.

## Costs and gaps
- A call that comes during a compaction waits for it. Otherwise a sandbox that is called all the time would never be compacted.
- For a running sandbox the live bytes are taken to be all of its memory, a shared base included, because finding the true figure at each snapshot would slow small ones.
- A running sandbox that is never idle, or has an outside connection, is not parked for this. If the disk runs short it is moved to storage.
- The allowance is for each sandbox, and there is one for memory and one for files.
- A page whose chunk has been cut is uploaded again at the next save, even if an earlier snapshot has it.
