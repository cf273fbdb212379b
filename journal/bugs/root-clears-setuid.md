# Root's write clears a setuid bit

**Ids.** FS-9. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** `chmod 4644 f; echo >>f` leaves the mode 644.

**Cause.** Probably that the kernel asks for `CAP_FSETID` in the first user namespace. That was not traced.

**Why it stays.** No fix has been tried. A sandbox must not have that capability.

**Test.** Expected to fail, in `make known`: `test_roots_write_keeps_the_setuid_bit` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
