# A caller with no key could use up a gateway's memory

**Ids:** SEC-7. **Found by** the review of 20b9ba7.

**How it showed.** One HTTP/2 connection with no key sent 400 MiB, and the gateway held all of it. The limit was 1 GiB for each connection, and nothing limited connections.

**Cause.** The window that keeps a gateway's calls to a host apart was given to every port. A caller that announces a window of zero keeps its refusal from being sent, so the
stream stays open and its body is buffered.

**Fix.** A deadline for each refusal would bound only how long, and not how much. So `wire.ServePublic`, which serves the gateway's ports and `--monitor`, counts by connection: the bytes
that it has read and no handler has, each open request with its headers, and the connection itself. That ends when a request shows a key, a token or a signature (`wire.Trust`).
One such connection may hold 32 MiB, and all of a port 64 MiB; beyond that the oldest is closed. No handler has to remember to refuse in the right way. Headers and frames are limited
to 64 KiB, as a few bytes can make the server set those aside.

**Test.** `TestStrangersTogetherHoldLittleAndCutOffNobodyWithAKey`; with `wire.Serve` the server held 348 MiB. `TestABodyThatIsReadIsNotHeldAgainstAStranger` keeps uploads to public ports working.

**Cost.** Headers over 64 KiB are refused, where 1 MiB was allowed. During a flood, connections that never show a key, such as a health check's or a public port's, are closed too.
The counts are estimates, so the true peak may be several times the bound.

**Attempts to break it.** An independent review tried 9,000 HTTP/2 connections with only a frame's header, which took 269 MiB, and **broke it** with 2,500 connections
that each stopped in 9,000 tiny headers: 1,712 MiB. Bytes that may be headers now count 24 times (`TestHeadersThatNeverEndAreCountedAsTheyAreParsed`). A call with a key got through both floods.
The same flood then took 150 MiB. In bursts of 5,000 and 7,500 connections with a key and 64 KiB each, at a gateway on one busy core, none was cut; nor were 5,000 that came while it was stopped.
More than about 8,000 that are open at once and have yet to send anything would be.
