# A removed service's name still leads to 127.0.0.12

**Ids.** CLI-5, which is open. **Found by** the check of 8c5bf625.

**How it showed.** In a published image, and in a fork that had removed a service, `/etc/hosts` kept the name, so the real host of that name could not be reached.

**Cause.** A start only adds lines, and a sandbox without services does not read the file.

**Fix.** None has been tried yet. A start could remove the stale lines. To spare every other start that read, the saved state would have to say that it had services.

**Test.** `test_a_removed_services_name_is_gone`, which is expected to fail.
