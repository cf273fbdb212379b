# A parked job slept through a timer of TCP's

**Ids.** RD-21. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**Cause.** A silent client of a listener with `TCP_DEFER_ACCEPT`, and a socket with keepalives whose peer has closed, counted as quiet. Only a call that waited would wake them.

**Fix.** Neither is quiet.

**Cost.** A sandbox with such a socket is not parked as idle.

**Test.** `TestAParkedCommandWakes/DeferredAccept` and `/KeepAlive`, which failed without the fix. Which timer the check used is not known.
