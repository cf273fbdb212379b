# `docker-proxy` gave one free port to several containers

**Ids.** CON-8. **Found by** the check of 8c5bf625.

**How it showed.** When 1,100 containers were created before any was started, 30 could not start.

**Cause.** The proxy chose a port at the create and gave it back to the kernel at once. Docker chooses at the start, but here the port is in the container's record.

**Fix.** The proxy keeps a socket bound to the port, without listening, until the start. It holds at most 4,096, and drops the oldest.

**Test.** `TestEachCreatedContainerKeepsItsPortUntilItStarts`.

**Cost.** A descriptor in the proxy for each port of a container that has not started.
