# A sandbox that was waking when its daemon crashed had no files salvaged

**Ids.** CMP-10. **Found by** the independent check of 8c5bf625.

**How it showed.** Sixteen parked tasks were called, and the daemon was killed at the first answer. Three or four lost all their files since their fork. A sandbox whose wake had failed was in the same state until one succeeded.

**Cause.** Each wake took the disk back from the warden until it was over, so that a salvage would hold nothing that a restore makes.

**Fix.** The warden keeps the disk from the first start on, which also saves each wake two messages.

**Cost.** A restore makes a deleted file that a process holds under its old name, and removes that with its next system call. It replaces a socket's file in a like way.
A crash between two such calls leaves an empty file or a directory named `.forkyard-…` in the salvage, or leaves out a socket that nothing listens on. No regular file of the program's is changed or missing.

**Test.** `TestASalvage/KeepsTheFilesOfAWakingSandbox` found nothing to salvage without the fix.
