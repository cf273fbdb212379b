# Nothing tidied up when an event loop ended

**Ids.** SDK-2, SDK-5 and SDK-6. They are fixed. **Found by** the independent check of 8c5bf625.

| Id | How it showed | Cause |
|---|---|---|
| SDK-2 | After a pickled handle had given up a command, the next was `Interrupted`, or waited a minute. | It took its transport for closed, and never told the host that it had left. |
| SDK-5 | A fork that a worker gave up left its children for ever. | The end of `asyncio.run` cancelled the task that undoes it. |
| SDK-6 | With one `asyncio.run` for each step, an `AsyncClient` ran out of descriptors, and once hung. | It kept a closed loop's sockets. The hang is inferred: `wait_for` may swallow a cancellation before Python 3.12. |

**Fix.** Tasks that tidy up put a cancellation off for three seconds, so `asyncio.run` waits for them. A transport then closes itself through an asynchronous generator, which a loop closes after its tasks.
A task that waits for the end would hang a program that gathers all its tasks. The connection's time limit no longer uses `wait_for`.

A loop that is closed without those steps leaves its sockets to the collector, which warns of them.

**Cost.** `asyncio.run` may take up to six seconds longer to end, if something was given up and the cluster does not answer.

**Test.** Seven of the eight cases in [test_event_loops.py](../../sdk/python/tests/test_event_loops.py) failed without the fix. The hang has no test.
