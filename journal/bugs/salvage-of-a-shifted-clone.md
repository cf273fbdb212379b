# A clone whose blocks have been shifted cannot be salvaged

**Ids:** CF-1. [An independent check](../runs/check-of-2c40d0ad.md) found it. It is open.

**How it shows.** A program runs `fallocate --insert-range` or `--collapse-range` on an inherited file of 8 MiB or more, and the host's daemon crashes before the next fork or resume.
`resume` with `salvaged` is then `Invalid`, with "none of its files were salvaged", so the sandbox's other new files are gone too. The last save is whole. Thirteen other kinds of change to a clone were salvaged.

**Cause.** By the code, a capture takes a block from the original's chunks only if it is at the same offset in both files (`unchanged` in `disk/images`). It reads a shifted block through the image.
A salvage has given the originals up, as they went with lazyfs, so that read fails.

**What a fix needs.** None has been tried. The image server knows each block's offset in the original, so a capture could copy shifted ranges from the chunks too.

**Test.** None yet.
