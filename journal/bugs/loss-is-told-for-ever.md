# `commands` and `forward` never get over a loss

**Status.** Fixed: a handle notes by itself that a connection has failed for a loss, so later ones work, and the next call still raises it. What follows is how it stood before.

**Ids:** GK-6. An independent check found it. It is fixed for `commands`, and **open** for `forward`.

**How it shows.** A host was killed, and its sandboxes were resumed by their labels. A handle that had not heard of the loss raised `SandboxLost` at every call of `commands`, and every connection through `forward` failed with it. It should do so once.

**Control.** `exec` raises it once, and then works.

**Cause.** Neither notes that it has told of the loss, so the handle never takes the generation that it was offered. Another kind of call ends this, as does the handle's own `resume`.

**Fix.** `commands` now notes the loss as other calls do.
`forward` is left as it is. Nobody need read its `.error`, so to note the loss there would hide it from the next command, which could then be scored on an earlier state.

**Test.** `test_every_call_tells_of_a_loss_only_once_after_a_resume_by_labels` in [test_ports_and_input.py](../../sdk/python/tests/bugs/test_ports_and_input.py), under `make known`. Its check of `commands` failed without the fix, and that of `forward` is expected to fail.

**Cost.** None.

**Attempts to break it.** Another independent check only read it, and found nothing.
