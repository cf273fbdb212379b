# A script that had just been written was "Text file busy"

**Ids.** US-1. **Found by** the independent check of afa1f0ce.

**How it showed.** `exec` of a script just after its `write` gave exit code 126, once in about 6,600 tries, while sandboxes with other sizes of disk started.

**Cause.** The daemon forks `mkfs.ext4` for each new size. Until its `exec`, that child holds every file that a call has open for writing.

**Fix.** A file call returns only once the children that were starting as it finished have closed their descriptors. `ForkLock` alone is free again a moment too soon.

**Cost.** File calls wait, for a second at most, while a disk of a new size is made.

**Test.** `TestAScriptCanBeRunAsSoonAsItIsWritten`, which was an expected failure.
