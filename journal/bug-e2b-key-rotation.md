# Replacing an API key cut off every E2B sandbox

**Ids:** TO-5. An independent tester found it.

**How it showed.** At the last step of the documented rotation, every call on an existing E2B sandbox was refused, even if it had been made with the new key.

**Cause.** Tokens were signed with the first key, which is the old one until it is deleted.

**Fix.** They are signed with the key that their client has shown.

**Test.** `TestATokenLastsAsLongAsItsClientsKey`. The tester's script failed before the fix.

**Cost.** A signed URL is tried against each key. A token that was got with the old key ends with it, so its client must `connect` again.
