# Behind two gateways, a `docker exec` that could not run exited with 0

**Id.** CN-1. **Found** by the independent check of afa1f0ce.

**How it showed.** For a missing program, directory or user, the CLI exited with 0 where one gateway gives 126 or 127.

**Cause.** Only the gateway that served the start knew of the failure. Another took the host's `NotFound` for "yet to start", and answered null, which the CLI reads as 0.

**Fix.** The host keeps a start that was `Invalid` among its results, so it is saved, and `Attach` gives that error. A start is answered only once the host knows of it, and a fault before that is an HTTP error. After a second it is answered anyway, or a pause would use up docker-py's timeout (BA-7). Null is left for an exec that is under ten minutes old, which no host can have forgotten, and never goes to the CLI.

**Other ways.** Running `exit 127` under the same key needs a shell in the image.

**Cost.** Attaching to such a key is `Invalid`, where it was `NotFound`.

**Test.** `test_any_gateway_knows_that_an_exec_could_not_run`, in `test_docker.py`.
