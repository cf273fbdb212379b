# Streamed input never arrived, and the command timed out

**Status.** Fixed.

**Ids.** SD-9 and SD-18. **Found by** the independent check of afa1f0ce.

| | How it showed | Cause | Fix |
|---|---|---|---|
| SD-9 | Beside forty inputs that were waiting, another got no turn. | Each read held a thread of the event loop's small pool. | Each input has its own thread. A file that does not block is `Invalid`, where it was cut short. |
| SD-18 | A proxy refused a piece, and the SDK said nothing. | Every `Invalid` was taken for a closed input. | Only the host's own words for that are. |

**Cost.** A thread for each input that is being streamed.

**Tests.** `sdk/python/tests/test_input.py`.
