# A damaged OCI layout was imported without an error

**Ids:** RS-7. **Found by** the review of 20b9ba7.

**How it showed.** A changed byte in an uncompressed layer reached the sandbox, and a layer cut short lost its last files.

**Cause.** Nothing checked a layout's blobs. The digest that a layer was compared with was computed from the same bytes, and a mismatch only kept its chain from being named.

**Fix.** The digests come from the image's configuration. For a layout or a `docker save` archive a mismatch fails the import as `Invalid`. A layout's manifest and configuration are
compared with their digests too. A registry's blobs were already checked as they are read.

**Test.** `TestADamagedLayoutIsNotImported`; without the fix all three kinds of damage were imported.

**Cost.** A local image whose configuration has wrong `diff_ids`, which Docker refuses too, is refused.

**Attempts to break it.** An independent review tried 6,446 flipped or cut blobs, and cut archives. OCI layouts held, and empty, repeated, padded, linked, gzip and zstd layers import.
The fix had refused sound layers with sha512 digests; that is mended (`TestALayerIsCheckedWithItsOwnAlgorithm`, which failed before).

That review also found that a docker archive's configuration was not compared with the digest in its file's name, and that most damage read as `Unavailable`. Both are mended.
The test for them, `TestADamagedArchiveIsInvalid`, found one more: a host stored a compressed root file system as soon as its tar ended, before the sender had come to gzip's checksum.
It now reads to the end of the stream. Four of that test's five cases failed before.

A second review tried cut and flipped archives, which held, and found two more. A tar with a zeroed header lost its later files with no error, and reading to the end had made a gzip file that is padded with zeros fail.
`TestOnlyZerosMayFollowAnArchive` failed for both, and both are mended.
A third flipped or cut a docker archive, an OCI archive and a gzip and a zstd root 400 times each. All 1,600 were `Invalid` or gave the same image.
