# A stream of events has one try's headers and another's body

**Ids.** SD-11. **Found by** the independent check of afa1f0ce.

**How it showed.** After a fork in the midst of an answer, the child had the first sample's headers and the second's events.

**Cause.** The first try's head is passed on early, to keep the stream alive, and the last try's is skipped (`sandbox/service/delay.go`).

**Fix.** A stream keeps only a short list of headers that describe the service, so its head is the same whichever attempt supplies the body.
`Mcp-Session-Id` is on the list because servers echo the request's. An answer that gives a *new* session id gets no early head at all, and arrives whole, with the headers of its own attempt.

**Other ways.**
- Break the stream off when two heads differ. That would end every pause and fork of a request to a server that gives each answer an id.
- Save the listed headers with the open request, and call a difference harm. That needs a stored field, and so a new level, and fails a rollout that the chosen rule serves.
- Keep all headers if the stream ends before its first comment. A program that read one would then work on an idle host, and fail on a busy one.

**Cost.** Request ids, rate limits and cookies are withheld from every stream, with no fault at all. A stream that 0.2.0 began before a pause has had all of its first attempt's headers.

**Test.** `test_a_stream_has_no_header_of_an_earlier_try`, and both cases of `TestAStreamHasNoHeaderOfAnEarlierAttempt`. All failed before the fix.
