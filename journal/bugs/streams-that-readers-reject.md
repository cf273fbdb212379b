# Keep-alives and resends broke streams of events that were right

**Ids.** CLI-3, CLI-6, COR-7, COR-8. **Found by** the check of 8c5bf625.

**How it showed.** Google's Python SDK failed on the comment that keeps a held stream alive, and that was scored (CLI-3). A byte order mark after that comment lost the
first event (COR-7). After a pause, an MCP client that closed its standing stream was `Interrupted` (CLI-6). A 400 for a resent stream was retried for three minutes
(COR-8).

**Cause.** Not every reader skips comments, and a mark counts only at the very start. Every resend counted as a delay, though nobody waits for MCP's standing `GET`. Any
answer that could not follow a stream's head counted as an outage.

**Fix.** A keep-alive is two empty lines (one, which was tried first, made readers that split at pairs of newlines drop the first event: XCL-7), and a leading mark is dropped. A standing stream that has had no message loses nothing, so it stops no deadline and its close is
no harm. A 4xx other than 408 and 429 breaks the stream off at once. That is `Interrupted`, since the first attempt had been accepted.
Messages on a standing stream still never arrive. Passing them on as they come would give up the rule that a program gets one whole answer.

**Test.** `resend_test.go` in `internal/sandbox/service`.

**Cost.** None.
