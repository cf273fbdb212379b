# A proxy that cuts every long reply of the store ends sandboxes

**Id.** VHO-3. **Found** by the check of the host's fixes, of 36cb4229. It is open. Class E: the loss is explicit, and takes no saved data.

**How it showed.** A proxy in front of MinIO hung up after 32 KiB of every body. The sandbox that needed the store was `SandboxLost` after 228 to 259 s, in three runs of three. With every body cut at its first byte, it waited and lost nothing.

**Cause, by reading.** A reader ends if the store never serves its pack but answers for other names, which is [the rule for a pack that has rotted](rotten-pack-hangs-its-reader.md). The question for other names is `blob.Probe`, which asks for objects that never exist, and a short 404 passes such a proxy.

**A cure to try.** Take only a whole, long reply for another pack as proof that the store works. No attempt has been made.

**Test.** `test_a_proxy_that_cuts_every_reply_loses_no_sandbox` is marked as expected to fail.
