# `chmod 644` of a running program, and rarer states of files, made a save impossible to restore

**Ids.** DSK-5. The losses are fixed. That the program's `ctime` changes is open. **Found by** the review of 20b9ba7.

**How it showed.** The pause or park succeeded, and every restore failed: for a running program with no execute bit, or mapped for writing;
a descriptor with access mode 3; a written file whose extended attributes fill their block; an offset beyond 16 TiB.

**Cause.** `PR_SET_MM_MAP` wants a file that may be executed and has no writer. Mode 3 needs the right to write, but does not copy up. A
copy-up must add attributes of overlayfs's own. ext4 allows smaller offsets than lazyfs.

**Fix.** The capture notes the mode of a program that has no execute bit, and the restore lends it one around that call. A file with mode 3 is copied
up first. The other three are refused by name, and the sandbox runs on. The test for room among the attributes follows ext4's placement, and may be
wrong by a few bytes either way. Two tries at keeping the `ctime` failed. An ACL that lets root execute, with no such bit in the mode, does not
satisfy the kernel, and setting it changes the `ctime` as well. Writing the old time into the inode on the device, with `debugfs` while it was
mounted, had no effect; and the inode cannot leave the kernel's cache in between, since the bit is taken away only once the program holds it.

**Test.** The cases of `fds/testdata/reopening.py`. All failed without the fix, but for the control with one large attribute. Expected to
fail, in [test_kernel_state.py](../../sdk/python/tests/bugs/test_kernel_state.py), run by `make known`:
`test_a_program_with_no_execute_bit_keeps_its_ctime`.

**Cost.** Such a program's file gets a new `ctime` at a restore. A capture lists the attributes of written files and their directories.
`File` has a new field; older saves read as before.

**Attempts to break it.** An independent review tried mode 000 with another owner, a deleted program, a memfd with mode 600,
only `g+x`, and the running Python. All were restored. The changed `ctime` showed, and stays.

**Its ending: incurable.** The kernel makes a file a process's program only while it has an execute bit, lending one changes the `ctime`, and no call sets that. The test keeps its mark.

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
