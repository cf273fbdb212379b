# `image import` cut a name at its first dot

**Status.** Fixed.

**Ids.** CZ-6. **Found by** the independent check of 3375b683.

**How it showed.** `python-3.12.tar` replaced the image of `python-3.11.tar`, as both became `python-3`.

**Cause.** All from the first dot on was taken for the suffix.

**Fix.** Only archives' suffixes are removed.

**Test.** `internal/cli/testdata/image.sh`.

**Cost.** Such a file gets another name than before.
