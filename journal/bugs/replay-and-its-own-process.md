# A replay misjudged a forked worker, the end of its event loop, and a hold

**Ids.** XCL-2, XCL-3, XCL-5. **Found by** a check of the fixes of replays, at 3f82c596. The fix of REC-7 caused the last. They are fixed.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| XCL-2 | A worker that inherited its handle by `fork` replayed none of the earlier workers' turns, with no error. | Only pickling took a copy's proof away. | The proof holds only in the process that got it. |
| XCL-3 | After a replay had outlived `asyncio.run`, every `recover` raised `CancelledError`. | The cancelled task was awaited again. | A replay is then `Diverged`, and a plain `recover` returns the new sandbox. |
| XCL-5 | A hold that ended shortly before a replayed command's limit made it `Diverged`. | The state was read only as the limit passed. | Both clients read it 16 times, and begin again whenever it is paused. |

**What is left.** The process that forked keeps its proof, so it cannot see its workers' calls until its own next answer.

**Tests.** `test_replay_times.py`. The change to Go for XCL-5 has no test of its own.
