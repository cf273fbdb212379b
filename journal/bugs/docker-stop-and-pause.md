# `docker stop`, `pause` and `ps` differed from Docker's

**Ids.** CY-2, CY-8, CY-16, CY-31. **Found** by the check of 81adfa8a.

**How it showed.** A preemption used up the grace of a stop. An image's stop signal was ignored. An exited container could be paused, and `wait` then hung. After a drain, a container that was only listed never ended.

**Cause.** The grace ran on the gateway's clock. No image had a field for the signal. `pause` checked nothing. Only an inspection resumed a container.

**Fix.** The grace leaves out what the main command has lost. `Startup.stop_signal` is stored from level 3 on. `pause` checks before and after. A listing, and the sweep for `--rm`, resume what nobody had asked to pause.

**Cost.** Images from before level 3 have no signal until they are pulled again.

**Test.** Those that name the ids, in `test_docker_edges.py` and `bugs/test_docker_faults.py`. They commit and build an image with a signal, and pull none. The check's own script was not kept, and so not run again.
