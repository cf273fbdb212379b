# The shared connection bounded neither headers nor open calls

**Ids:** GD-16. **Found by** the independent check of afa1f0ce.

**How it showed.** 150 calls with 228 KiB of headers each made a gateway grow by 600 MiB.

**Cause.** A server bounded only each call's body. Only clients kept to the 32 MiB of open requests.

**Fix.** It closes a connection at a head of over 64 KiB, counting 128 bytes more for each header, or once open calls hold twice the 32 MiB. The second half is for calls that are being cancelled.

**Cost.** One more pass over each head.

**Test.** `TestAServerBoundsWhatOpenCallsHold`, which failed without the fix.
