# A whiteout beneath what its layer has replaced acts on other files

**Id.** CX-15. **Found** by the independent check of afa1f0ce.

**How it showed.** `old -> new` and then `old/.wh.x` deletes `new/x`. `.wh.gone` and then `gone/.wh.x` brings `gone` back, empty. AUFS's `.wh..wh.plnk/` stays as files.

**Cause.** An import resolves a whiteout's parent as it does a file's, following links and making directories.

**Fix.** A whiteout is passed over if its way leads through a name that is gone, or that its own layer has made no directory. AUFS's own entries are removed at the end.

**Test.** `test_a_whiteout_follows_no_link_of_its_own_layer`, in `bugs/test_open_in_connectors.py`.

**Cost.** None is known.

**Attempts to break it.** The check of cc5e363a found EA-4: the first fix refused hard links into AUFS's entries, and lost a directory that only its opaque marker named. Both are mended.
