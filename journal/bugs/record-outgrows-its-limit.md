# After some 14,000 saves that each leave a new file, a running sandbox's saves and its next resume are `Invalid`

**Ids:** RK-2. An independent check of afa1f0ce found it. It is open.

**How it shows.** It was seen once, with 63 KB of labels and variables. A pause was acknowledged, and resumed only after `gc`. The store held 5.5 GiB for 42 MiB of files.
By the code, half as many saves do after a resume, and if the pause does not fit, a stopping host loses what is unsaved.

**Cause.** A record lists every pack and may take 256 KiB, and no running sandbox's root is compacted.

**What a fix needs.** None has been tried. A save should itself gather a root that has many small packs.

**Test.** `TestARecordHoldsTwentyThousandSaves`, which makes such a record without the saves. It is marked as expected to fail.
