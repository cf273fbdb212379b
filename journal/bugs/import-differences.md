# Imports differed from their images

**Status.** BP-4 stays as it is. The refusal is explicit, and needs `tar --acls` with an `/etc/passwd` of over 1 MiB or behind a hard link. The changed number cannot be cured: the tar has only the name.

**Ids:** RS-8. **Found by** the review of 20b9ba7; the ACLs as text and the long paths by a review of the first fix.

**How it showed.** An import dropped ACLs, took the first of several images, left a file in place that a device node had replaced, failed on a hard link to one, and took attributes that made their file unwritable.

**Cause.** `image/oci.go` took the first manifest that fitted, and passed over devices. `image/import.go` dropped `system.posix_acl_*`, and allowed attributes that the upper layer cannot hold.

**Fix.** ACLs are kept, after the checks that the kernel would make. A device takes its name away, as do its links. A layout with several images for this platform is refused; variants, attestations and
a second name for one image are not several. Over 3,500 bytes of attributes on a file are refused. Layers that were stored under the old rules are not used again.

ACLs in the text form of `tar --acls` are converted at the end of a plain tar, by its own `/etc/passwd` and `/etc/group` (`image/acl.go`). In an image's layer those with numbers are kept. Those with names are
passed over, as container engines do with all, and the image is what they make of it. What a file's path has beyond 256 bytes counts against its 3,500 bytes of attributes, since overlayfs records that path beside them when the file is moved.

**Test.** `TestALayoutMustSayWhichImageIsMeant`, `TestADeviceTakesItsNameAway`, `TestAttributesAreKeptOrRefused`, `TestACLsAsTextAreKeptOrRefused` and `TestAttributesLeaveRoomForALongPath` failed without the fix, as did three tests in
[test_imports.py](../../sdk/python/tests/bugs/test_imports.py).

**Cost.** Such layouts and attributes are now `Invalid`, as is a plain tar with an ACL for a name that it does not define. Each layer is fetched once more.

**Attempts to break it.** One independent review tried hard links to devices, and devices over directories, links and mount points; those held. Another tried an ACL through a write, a rename and a pause, which held too, and found four things.
`user.*` on a link or a FIFO, and the name `user.` alone, made a file unchangeable; they are now left out (`TestAttributesThatLinuxCannotHaveAreLeftOut`). ACLs in the text form of `tar --acls` were dropped.
And `mv` copied a file that had 3,470 bytes of attributes and a path of 800, probably for `EXDEV`, as overlayfs had no room to record that path. Both were fixed later.
An independent check reran the first cases, and imported ACLs as text and as attributes on a file, a hard link, a FIFO and directories, which held. A tar is
wrongly refused for a name that it does define if its `/etc/passwd` is very large or is stored as a hard link (BP-4); the refusal and [images.md](../../docs/images.md) now say so. GNU tar writes the names of the machine
that packs, even with `--numeric-owner`, so an ACL changes in silence where the image has another number for that name. The room for long paths was only read.

**Still open.** BP-4. `TestAnACLsNameIsFoundInALargePasswd` and `TestAnACLsNameIsFoundInAPasswdThatIsAHardLink` in [acl_names_test.go](../../internal/image/acl_names_test.go) are expected to fail. The changed number has no test, as nothing in the tar says what it was.
The refusal was left, as it names its reason and a way round, and a larger buffer would only move it: what is stored cannot be read back until the import ends.
