# `/dev/null` cannot be given a mode

**Ids.** US-6. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** `chmod 666 /dev/null` fails, and so do `cp -p` and `shutil.copy` to it. `touch` failed too.

**Cause.** The nodes belong to the host's root, and were on a read-only mount.

**Why it stays.** The mount is now writable, which cures `touch` (`TestSyslogReachesItsDaemon`); a restore forgets those times. Giving the nodes to the sandbox's root needs their modes and owners saved, and so a new level.

**Test.** Expected to fail, in `make known`: `test_a_device_can_be_given_its_mode` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
