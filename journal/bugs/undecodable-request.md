# A request that could never be decoded was repeated as an outage

**Ids.** CL-9. **Found by** the review of 20b9ba7.

**How it showed.** A command with a lone surrogate was tried for 90 s and raised `Unavailable`, so a model could keep a trial from being scored. The Go client repeated a string that is not UTF-8 for ever.

**Cause.** Connect's errors of encoding and decoding had no kind, and so were `Unavailable`.

**Fix.** A streaming handler calls an error of the protobuf library `Invalid`; a stream that is cut inside a message is not one. The Go client's codec does the same for what it cannot encode.

**Test.** `test_commands.py::test_request_that_cannot_be_decoded_is_invalid`, for both clients, which failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried a lone surrogate in the environment, directory, arguments, user, paths and labels, a NUL, and timeouts of NaN
and 1e30. Each was `Invalid` at once. In stdin or a file's text, the Python SDK raises `UnicodeEncodeError` at once.
