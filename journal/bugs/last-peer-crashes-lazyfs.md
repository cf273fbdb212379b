# A read that outlasted its host's last peer crashed lazyfs

**Ids.** XPL-1. **Found by** the check of be7f63f2. 8c5bf625 has it too.

**How it showed.** A read waited for a silent pack while the other of two hosts was stopped. lazyfs panicked, and every sandbox on the host was lost.

**Cause.** A silent read asks its peers again and again. It looked only at its start whether there were any, and without peers there is no HTTP client.

**Fix.** Each request looks for itself.

**Test.** `TestAReadOutlastsTheLastPeer`.
