# A graft hands a descriptor to another file

**Status.** Fixed.

**Ids.** FS-4, and BA-2, which its first fix caused.

**Found by** the independent check of afa1f0ce.

**How it shows.** A task's server logs to a file. The rollout removes that, and writes its answer under the same name. In the grader, the server overwrites the answer.

**Cause.** `checkInUse` took any file of the same type at a path for the same file, and a restore opens by path.

**Fix.** It compares inode numbers too, which a graft [now keeps](graft-renumbers.md), and the fork was `Invalid`. The process now [keeps the old file](graft-refuses-removed-files.md). A directory is still known by its path.

**Test.** `test_a_descriptor_is_not_handed_to_another_file` failed without the fix.

**Cost.** A mount over a file that a process has open is now refused, unless that only reads it and the bytes are the same.

**Attempts to break it.** The independent check of e42f815f was refused a graft in which a loaded library had only lost a hard link, and so got a new number (BA-2). A process that does not write a file may now go on if the source has the same file, or the same bytes:
`test_a_reader_keeps_a_file_whose_other_names_change`. A writer is still refused.
