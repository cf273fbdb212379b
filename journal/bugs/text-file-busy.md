# A script that had just been written was "Text file busy"

**Ids.** US-1. Open. **Found by** the independent check of afa1f0ce.

**How it showed.** `exec` of a script just after its `write` gave exit code 126, once in about 6,600 tries, while sandboxes with other sizes of disk started.

**Cause.** The daemon forks `mkfs.ext4` for each new size. Until its `exec`, that child holds every file that a call has open for writing.

**Why it stays.** A cure (c8e46512, in the history only) passed the test, but came too late for CI: a file call returns only once the children that were starting as it finished have closed their descriptors.
`ForkLock` alone is free again a moment too soon.

**Test.** Expected to fail, in `make known`: `TestAScriptCanBeRunAsSoonAsItIsWritten` in `internal/sandbox`.
