# The Go client's `Conn.Close` throws away what `Write` has accepted

**Ids:** CX-17. **Found by** the independent check of afa1f0ce.

**How it showed.** `Write` of 5,000,000 bytes and `Close` both returned nil. A slow reader got 1,052,645 and a reset.

**Cause.** `Close` aborts the stream after a second, whatever is still in its buffers.

**Fix.** The stream stays until the program has closed its end, for up to two minutes, as an orphaned socket does. It is still reset if the program sends more.

**Test.** `TestCloseDeliversWhatWriteHasAccepted`.

**Cost.** A server that ignores the end of the data keeps its sandbox from idling for that long.
