# A sandbox's /etc/passwd made an E2B listing use up a gateway's memory

**Ids:** SEC-8. **Found by** the review of 20b9ba7.

**How it showed.** `files.list` of 100 empty files gave 286 MiB, and the gateway's peak grew by 1 GiB.

**Cause.** A user's name could be 256 KiB long, each entry repeats it, and JSON writes `<` as six bytes. Listings were bounded in files, not in bytes, and only one by one.

**Fix.** Names of over 256 bytes are passed over. Each request to envd has an account in a pool for the gateway (`quota`), to which it charges the files that it reads, the listings that it
gets, and the text of its answer as JSON will write it. That covers links, metadata, watches and a watcher's file, which the sandbox can rewrite. Accounts are cached by weight, 128 MiB in all.

**Test.** The first three tests of `sdk/python/tests/test_gateway_memory.py`, which all failed without the fix.

**Cost.** A listing whose answer would take over 192 MiB is refused by name. Large listings may wait for each other.

**Attempts to break it.** An independent review tried 12 listings at once of 1,500 links of 4,000 `<`, with long owners: the gateway's peak was 540 MiB, and one that waited met the SDK's own timeout. One of 9,000 was refused by name.
