# A gateway of 4cffd5c6 ignores a newer client's options

**Status.** Open.

**Ids.** OT-6. **Found by** the independent check of afa1f0ce.

**How it showed.** Behind such a gateway, `files=`, `shell()`, `update(labels=)`, `save_every=` and the check of `key=` succeeded and did nothing.

**Cause.** It drops fields that it does not know, and clients do not ask whether those were understood.

**Fix.** None has been tried. Clients would have to learn each gateway's level before they use such an option.

**Expected to fail:** `TestAnOldGatewayDropsNoOptionInSilence`.
