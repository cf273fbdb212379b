# A data set that was imported lost its `dev`

**Status.** Fixed.

**Ids.** CW-10. **Found by** the check of fa0a53cc.

**How it showed.** Of `train`, `dev` and `test`, a mount showed stand-ins for devices in the second.

**Cause.** Every import gets a new `/dev`, and directories for `/proc` and `/sys`.

**Fix.** A tar with no layers, and none of `bin`, `etc` and `usr`, is `Invalid` if that would drop a file with content. Keeping the files would change what every start relies on.

**Test.** Two rows of `TestHostileArchivesAreInvalid`.

**Cost.** Such a data set must go one directory down. One with layers, or with one of those three names, still loses its `dev`, as a root file system does.
