# Root's write clears a setuid bit

**Ids.** FS-9. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** `chmod 4644 f; echo >>f` leaves the mode 644.

**Cause.** The kernel asks for `CAP_FSETID` in the first user namespace (`setattr_should_drop_suidgid`). With no Forkyard, on a tmpfs, root of `unshare -Urm` with every capability loses the bit too, and the machine's root keeps it.

**Why it stays.** No mount or capability of a sandbox's own namespace changes that, and a sandbox must not be in the first. A stub could set the bit again only by a `stat` before every write, and others would see it missing meanwhile.

**Test.** Expected to fail, in `make known`: `test_roots_write_keeps_the_setuid_bit` in `sdk/python/tests/bugs/test_unlike_a_container.py`.

**Checked again.** [The proof holds](../limits-or-bugs.md), so this is in the manual, and no longer among the known issues.
