# `/dev/null` cannot be given a mode

**Ids.** US-6. **Found by** the independent check of afa1f0ce.

**How it shows.** `chmod 666 /dev/null` fails, and so do `cp -p` and `shutil.copy` to it. `touch` failed too.

**Cause.** The nodes belong to the host's root, and were on a read-only mount.

**Fix.** The mount is writable, and from level 3 the nodes belong to the sandbox's root. They are on a tmpfs of that jail alone, so nothing of the host's changes.
A capture keeps those whose mode, owner or ACL has changed. It forgets the times of the others.

**Test.** `TestASandboxsDevicesAreItsOwn`, which failed without the fix, and `test_a_device_can_be_given_its_mode`, which was an expected failure.
