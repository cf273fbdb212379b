# Grafts

A grader should see a rollout's `/repo` under the task's own tools, and many sandboxes should see one data set. Only the client could move files between sandboxes.
Trees are Merkle trees, so linking one into another writes only the directories on the way. Inode numbers are what makes it hard: each is stored in its entry, and two trees use the same ones.
`cp`, `tar` and `du` would take two files for one, and our own capture finds hard links by number.

| | |
|---|---|
| A second mount | Each capture, restore and limit would have to know of it. Not built. |
| Numbering the tree anew | It reads and writes every directory, so it grows with the tree. Not built. |
| **A shift in the link to the directory** | Readers add it to every number beneath. It shares a word with `hasLinks`, so no stored tree changes. |

A shifted file shares no page cache with its original, and git's index no longer matches it. So where a graft replaces a directory, the two are first compared, within 256 nodes and 100 ms.
If the new one uses only numbers that the old gives up or that the tree lacks, it is not shifted. That is the usual case for a grader.

A host commits the result as a snapshot, with its sources as holders (rule 3), and the fork goes on from that as from any other. So the collector and the fork's transaction did not change.
Its id is a hash of the sources' digests, so forks with the same grafts share it. It expires in ten minutes.

The source's processes run on. Their files are opened again by path, so one that a graft removes is [saved as a deleted file](bugs/graft-refuses-removed-files.md).
Grafting a tree into itself doubles the highest number. Past 2^28 that is refused.
