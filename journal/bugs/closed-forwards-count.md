# Forwarded connections that their clients have closed still count

**Status.** Open.

**Ids.** CI-15. **Found by** the check of 3375b683.

**How it showed.** A server never closed what it had accepted. Of 400 connections through `forward`, made and closed one at a time, the first 256 worked. afa1f0ce does the same.

**Cause.** A forwarder cannot tell its client's close from a half-close, after which an answer may still come. It is CX-4's twin.

**Fix.** None was built. CX-4's cure asks the kernel that has the client's socket, which here is the user's own, of any system. Dropping the oldest would cut off slow answers.

**Expected to fail:** `test_a_closed_forward_does_not_count`, under `make known`.
