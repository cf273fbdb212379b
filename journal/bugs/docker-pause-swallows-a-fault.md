# `docker pause` swallowed the report of a fault

**Id.** CN-2. **Found** by the independent check of afa1f0ce.

**How it showed.** After a stall had harmed a background job, the next exec raised, but not if `pause` and `unpause` came between.

**Cause.** The gateway's notes are commands, and it heard and dropped their ends. A mark goes once a caller has been sent one.

**Fix.** Its own commands run in the background, and it polls for their ends, and for that of a main process which it stops. So no end is sent.

**Cost.** A `stop` may return up to an eighth later.

**Test.** `test_dockers_pause_swallows_no_jobs_fault`, in `test_interrupted.py`.
