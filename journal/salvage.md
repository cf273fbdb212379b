# What cannot be saved costs no other file

**The problem.** A sandbox with 2,100 nested directories could not be paused, which is an explicit error. But a clean shutdown then lost all its files since the last save, in 2 of 2 runs:
the last resort, which kills the processes and saves the files, used the same capture with the same limits. A runaway `mkdir` gets there.

**The whole kind.** By reading `sandbox/disk`, a disk's contents can fail a capture in five ways:

| What | Limit |
|---|---|
| Depth of new directories | 2,048 |
| New names, attributes and islands of data in sparse files | 256 MiB, or a quarter of the daemon's heap |
| Entries of one directory, inherited ones included | 16 million |
| Inherited hard links, once one of them has been written | the same memory |
| Pages of a huge inherited directory that new names touch | the same memory |

A sixth, a disk on which ext4 has dropped writes, is [DSK-9](bugs/full-disk-loses-writes.md).

**Options.**

| Option | Verdict |
|---|---|
| Raise the limits | A runaway loop reaches any: a default disk has 650,000 inodes, and hard links need none. Not built. |
| Deny such calls to the program | Neither ext4 nor overlayfs has a limit on depth or names, and a rename makes a tree deep at once. Not built. |
| Stop when the allowance is spent | Which files survive would depend on the order of names: `/junk` would cost all of `/work`. Not built. |
| Drop the heaviest subtree | `/work` with three million links in it would take `/work/solution.py` along. Not built. |
| Divide the allowance fairly | Built (`disk/salvage.go`). |

**How it works.** A capture of files alone first tries for everything, and passes over only a directory that is too deep or too large for the format. If it runs out of memory it weighs each directory, which takes 4 bytes for each
inode, and tries again with 192 MiB, then half of that, and so on. A directory that is over its allowance divides it evenly among its subdirectories, and what one does not need goes to the others.
If its own names are too many, the cheapest are kept, and hard links and empty files go first. Where something is left out, the snapshot that the sandbox started from shows through.
The sandbox's `SandboxLost` and the resume's warnings say how many names were left out, and in which directories.

A pause still fails as `Uncapturable`, and the sandbox runs on: its owner can remove the excess, and nothing is dropped while there is a choice (rule 8).

**A wrong guess.** That the reason would reach the client. A gateway answered "its host is gone" for any sandbox of a retired host, over what that host had recorded. The recorded reason now comes first.

**Tests.** `test_a_shutdown_keeps_the_files_beside_directories_that_are_too_deep` failed before. `TestWhatCannotBeSavedCostsNoOtherFile` has the first, second and fourth rows, with a pool of 1 MiB. The third and fifth were not run.
By hand, with 750,000 hard links of long names beside the work in one directory, on an overloaded machine: the shutdown took 95 s, left out 483,704 links, and kept the files from before and after them.

**What is left.** In one directory with more ordinary files than its share, those of equal rank are kept in the order of the listing. A file that has lost some of its names keeps its old link count.
