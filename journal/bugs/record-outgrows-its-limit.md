# After some 14,000 saves that each leave a new file, a running sandbox's saves and its next resume are `Invalid`

**Ids:** RK-2. An independent check of afa1f0ce found it. It is fixed.

**Cause.** A record lists every pack that its sandbox needs, at 14 bytes for each upload, and may take 256 KiB. Each save that leaves some lasting data adds an upload, and the janitor compacts no running sandbox.
Every directory above that data lists the same packs, so the store also grew with the square of the number of saves.

**Fix.** A save whose root would need more than 1,024 earlier uploads copies what it needs of the 64 or so with the fewest packs into its own (`snapshot/merge.go`). That is in the one place through which all saves go, and no format has changed.
A longer list from an earlier release is brought within the bound by its next save.

Three things were not in the first plan:
- A running sandbox's captures go on referring to the packs that it started from. Each later save must leave those again, which costs no data, as the last save has it.
- A directory of the last save that reaches a merged upload cannot be used whole. The rewriter did not look below it, and would have stored all of it again.
- A merge reads old packs, which a save never had to. If one is missing or damaged, the save goes ahead without the merge.

| Option | Why not |
|---|---|
| Let the janitor compact running sandboxes | Their hosts read the old packs, and the bound would depend on a janitor keeping up. |
| Choose uploads by the bytes still in use | That reads every node of the root. The count of packs is in the record, and holds a merge to a sixteenth of them. |
| A lower bound, such as the janitor's 32 | Snapshots that are kept hold the old packs too, so each merge stores data twice. |

**Measured.** One sandbox wrote a small file and took a snapshot, again and again, and deleted each snapshot. Both builds ran once, side by side on two cores of a busy machine.

| | 7865d2df | With the fix |
|---|---|---|
| The store after 1,000, 7,000 and 13,000 saves, MiB | 194, 1,479, 4,615 | 194, 250, 298 |
| A round of the thirteenth thousand, mean ms | 167 | 89 |
| A pause, a resume and another save | After 13,186 saves: `Invalid`, "takes 408607 bytes" | After 16,000: saved, with every file there and `fsck` content |

With the record's limit cut to 4 KiB and no merge, save 260 failed. A pause was still acknowledged, as it drops the list of what the sandbox runs on, but it could not be resumed. With a bound of 64, all 400 saves and the resume succeeded.
A pause that does not fit, which is what would lose a stopping host's unsaved state, was not seen. It takes a longer list than the last save's by more than the pause drops.

**Limit.** The bound is on uploads. Each pack within one takes another byte, so a root of about 100,000 packs would still not fit twice. That is 400 GB of packs.

**Tests.** `TestSavesStayWithinABoundOnUploads` makes 150 saves and three resumes under a bound of 32. `TestASaveAfterTwentyThousandFitsARecord` saves a root of 20,000 uploads, and replaces the marked test, which put such a record with no save.
`TestAMissingPackDoesNotFailAMergingSave` has the last point above.
