# A handle that travels, and warnings that arrive

## Pickled handles
**Problem.** A handle could not be pickled, so trainers gave workers an id. A handle from an id accepts any generation, so a worker ran on rolled-back state untold.

| Option | Why not |
|---|---|
| Pickle the client with its key | Pickles end up in object stores and checkpoints. |
| Refuse a handle from an id once the generation is above 1 | It breaks every program that recovers a sandbox and then looks it up. |
| Merge a loaded handle with the process's handle of that id | The two may know different generations, and either can be the stale one. |
| **Each loaded handle has a client of its own, over shared connections** | Chosen. |

Nobody closes such a client, and aiohttp's sessions belong to one event loop, while a worker may call `asyncio.run` for each task. So connections are kept for each loop, and a task closes them when that loop ends.
`copy` would have gone through the same code and dropped the key, so a copy of a handle is the handle.

## Warnings
**Problem.** Only `box.resume()` raised them. A resume by label returned their text, and one by a call said nothing.

| Option | Why not |
|---|---|
| A field in each of eight answers | Errors have none, and each new call would need it. |
| A header | A stream's keepalive may have sent the headers before the resume ends. |
| Hosts add them to every answer, and clients drop repeats | It survives a lost reply, but costs every call, and needs new hosts. |
| **A trailer from the gateway that resumed it** | Chosen. One place in the gateway, and one in each client. |

If that one reply is lost, or another client's call resumes the sandbox, the warnings are only in `Usage`. Equal warnings of a batch are one `RuntimeWarning`, since a batch may have 300,000 sandboxes.

**Tests.** [test_pickle.py](../sdk/python/tests/test_pickle.py), [test_warnings.py](../sdk/python/tests/test_warnings.py) and `TestAResumeWarnsOfWhatThePauseCouldNotKeep`.
