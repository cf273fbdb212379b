# Files that outlive a crash of the daemon

## The problem
A crash of the daemon or of lazyfs lost every unsaved file of that host, though its machine and its disk were well.

## Options
| Option | Verdict |
|---|---|
| Keep the processes alive | The pager's map of pages, the commands' table and lazyfs's node ids all live in the heaps that are lost. Not tried. |
| Give upper layers names on the disk | They have no journal and are never synced, so after a power cut a torn one would look whole. |
| **The warden holds a descriptor of each** | The mounted ext4 and its page cache live on, so nothing is torn, and nothing outlives a boot. One message for each start. Taken. |

| Where the files go | Verdict |
|---|---|
| A snapshot of their own | Nobody asked for it, so nobody deletes it, and "all deleted leaves nothing" would no longer hold. |
| **The lost sandbox's record** | `Running` holds their packs, and `Failed` their root. They go at its resume or destroy, and its last save is untouched. Taken. |

The loss is recorded first, with a note that the salvage is under way, so callers do not wait for an upload that most of them do not want.

## What is never passed off as whole
- Overlayfs copies a file up under no name, or drops its `metacopy` mark last. A copy that the crash cut short therefore reads as the inherited file.
- A restore puts files of its own on the disk, so the descriptor is withdrawn during one. It is withdrawn before a layer is used again, and the layer's identity is checked as well.
- A failed write, an error of ext4 or a dropped page refuses the salvage.
- The old overlay cannot be mounted again: it knows inherited files by the node ids of a lazyfs that is gone. So changed files get new inode numbers, and a change to an inherited
  file with several names refuses the salvage. Node ids that follow from the tree would cure both.
