# `upload` made separate files of hard links

**Status.** Fixed.

**Ids.** RF-2. **Found by** the check of fa0a53cc.

**How it showed.** After Python's `upload`, a write to one name was not seen through the other.

**Cause.** Each regular file was sent whole. `download` and `forkyard cp` had been mended before.

**Fix.** A later name is sent as a link to the first, which may have gone in an earlier call.

**Test.** `test_an_upload_keeps_hard_links`, in `test_download.py`.
