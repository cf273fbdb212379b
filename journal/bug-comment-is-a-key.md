# A comment among the API keys was a key

**Ids:** TO-13. An independent tester found it.

**How it showed.** A key whose line was commented out still worked, and so did `#`.

**Cause.** Every word of `api-keys` was taken for a key.

**Fix.** A line with a `#`, or with more than one word, is refused by its number, by a gateway and by `keygen api-key`.

**Test.** `TestACommentIsNoAPIKey` in internal/wire.

**Cost.** A gateway whose file has such a line does not start.
