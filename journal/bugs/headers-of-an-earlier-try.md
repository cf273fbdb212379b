# A stream of events has one try's headers and another's body

**Status.** Open.

**Ids.** SD-11. **Found by** the independent check of afa1f0ce.

**How it showed.** After a fork in the midst of an answer, the child had the first sample's headers and the second's events.

**Cause.** The first try's head is passed on early, to keep the stream alive, and the last try's is skipped (`sandbox/service/delay.go`).

**Fix.** None has been tried. An early head without the service's own headers would be right, but would withhold them from every long stream, such as the id of an MCP session, with no fault at all.
Breaking the stream off when the heads differ would end every pause and fork of a request to a server that gives each answer an id.

**Expected to fail:** `test_a_stream_has_no_header_of_an_earlier_try`.
