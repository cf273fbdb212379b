# A clone whose blocks have been shifted cannot be salvaged

**Ids:** CF-1. [An independent check](../runs/check-of-2c40d0ad.md) found it.

**How it shows.** A program runs `fallocate --insert-range` or `--collapse-range` on an inherited file of 8 MiB or more, and the host's daemon crashes before the next fork or resume.
`resume` with `salvaged` is then `Invalid`, with "none of its files were salvaged", so the sandbox's other new files are gone too. The last save is whole. Thirteen other kinds of change to a clone were salvaged.

**Cause.** A capture took a block from the original's chunks only if it was at the same offset in both files (`unchanged` in `disk/images`). It read a shifted block through the image.
A salvage has given the originals up, as they went with lazyfs, so that read failed.

**Fix.** The image server also reports the blocks that have moved, with their offsets in the original, and every capture reads those from the original's chunks.
They are stored again and not referred to, since a blob's tree shares only what is at the same offset.

**Test.** `TestASalvageNeedsNoOriginalOfAClone`, which failed with "a file changed while it was being read".
