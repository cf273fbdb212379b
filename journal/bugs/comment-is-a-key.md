# A comment among the API keys was a key

**Status.** Fixed: a key has at least 32 characters of hex or base64. A gateway whose file has a shorter one does not start. What follows is how it stood before.

**Ids:** TO-13. An independent check found it. It is open for a note of one word.

**How it showed.** A key whose line was commented out still worked, and so did `#`.

**Cause.** Every word of `api-keys` was taken for a key.

**Fix.** A line with a `#`, or with more than one word, is refused by its number, by a gateway and by `keygen api-key`.

**Test.** `TestACommentIsNoAPIKey` in internal/wire.

**Cost.** A gateway whose file has such a line does not start.

**Attempts to break it.** An independent check reran the first script, whose file is now refused. Blank lines and carriage returns were read rightly, and a key behind `//` no longer worked. **A note of one word with no `#`, such as `revoked:`, was still a key.** Nothing tells it from one.

**Still open.** That note. `TestANoteOfOneWordIsNoAPIKey` in [api_keys_test.go](../../internal/wire/api_keys_test.go) is expected to fail. A least length for keys would catch most, and has not been tried: it would refuse short keys that work now.
