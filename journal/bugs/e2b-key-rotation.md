# Replacing an API key cut off every E2B sandbox

**Ids:** TO-5. An independent check found it.

**How it showed.** At the last step of the documented rotation, every call on an existing E2B sandbox was refused, even if it had been made with the new key.

**Cause.** Tokens were signed with the first key, which is the old one until it is deleted.

**Fix.** They are signed with the key that their client has shown.

**Test.** `TestATokenLastsAsLongAsItsClientsKey`. The check's script failed before the fix.

**Cost.** A signed URL is tried against each key. A token that was got with the old key ends with it, so its client must `connect` again.

**Bugs of the fix.** An independent check found that it refused every signed URL on a cluster without keys (BC-5), and one whose sandbox a client with another key had asked about (BC-4).
A gateway now remembers four tokens for a sandbox, and signs with no key where there is none. `TestASignedURLHoldsWhoeverElseHasBeenGivenAToken` failed for both.
**Attempts to break it.** An independent check reran the first script, which passes. **Two things broke that had worked before the fix,** both under `E2B_SANDBOX_URL`: a signed URL was refused once a client with another key had called `get_info` on its sandbox (BC-4),
and on a cluster without keys signed URLs were refused altogether (BC-5).
Another check reran the scripts of BC-4 and BC-5 after 8557f1e, and both passed.
