# The Go client's `Conn.Close` throws away what `Write` has accepted

**Ids:** CX-17, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** `Write` of 5,000,000 bytes and `Close` both returned nil. A slow reader got 1,052,645 and a reset.

**Cause.** `Close` aborts the stream after a second, whatever is still in its buffers.

**Status.** No fix has been tried.

**Test.** `TestCloseDeliversWhatWriteHasAccepted`, expected to fail under `make known`.
