# Old and new processes see other inode numbers

**Status.** Fixed from level 2 on, as every program is shown constant numbers: [stubs-at-exec.md](../stubs-at-exec.md). The tests that are called expected failures below now pass.

**Ids.** KN-18. Numbers above 2^63, and the number of `/`, are fixed. That old and new processes disagree is open.

**Found by** our own tests; the review of 20b9ba7 listed it. An independent check found that it makes `fakeroot` forget owners.

**How it shows.** Processes from before and after a fork see different device and inode numbers, so `ftok`, `tar -g` and `fakeroot` go wrong. Inherited files had numbers
above 2^63, which `[ $a -eq $b ]` and SQLite refuse.

**Cause.** Only processes that were captured get stubs that translate the numbers. Overlayfs puts the number of a layer's file system in an inode number's top bits.

**Fix.** With a third file system in the overlay, the second gets bit 62 and not 63. An empty tmpfs at the bottom was tried first, and spoiled the order of the root's listing. It
is now the second layer, beneath an empty directory of lazyfs's that claims the lower number (`disk/disk.go`). That directory also gives `/` the same number on every mount.

**Why the rest stays.** The kernel's own answers cannot be made to agree:
- `st_dev`, which `ftok` and `fakeroot` use, belongs to a superblock. Siblings are mounted side by side, so at most one could have the parent's.
- A lower file keeps its number only if its layer is on the upper's file system. That means making every inode of the tree in ext4 at each fork.

So new processes would need stubs too, at every `exec`, which costs each about 2.5 ms and a stop, and cannot be done under a debugger. They would also need to know which number
an earlier process had been shown for a file, and that depends on the generation in which that process began. Seven other options, two of them measured, are in [device-numbers.md](../device-numbers.md).

**Test.** `TestInodeNumbersFitASignedWordAndTheRootKeepsIts` failed without the fix; `test_inode_numbers_fit_a_signed_word` is its form on a cluster. Expected to fail, in
[test_files.py](../../sdk/python/tests/bugs/test_files.py), run by `make test`: `test_old_and_new_processes_agree_on_ftok` and `test_an_inode_number_that_was_recorded_still_holds`.
In [test_directories.py](../../sdk/python/tests/bugs/test_directories.py), run by `make known`: `test_fakeroot_remembers_an_owner` (TC-5).

**Cost.** The stubs look for either bit, so **process state is of version 5, and older saves with processes are refused.** Each overlay has two more layers, which only a lookup in `/` visits.

**Attempts to break it.** An independent check walked the whole tree before and after 24 forks and pauses, between random changes. No number reached 2^63, a
listing's always agreed with `stat`'s, and no two files had the same number as doubles. The two first cases, `ftok` and `tar -g`, still fail, as is said above.
