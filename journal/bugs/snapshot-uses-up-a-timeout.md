# A long snapshot uses up a running program's own timeout

**Ids.** US-2. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** With 70,000 new directories a snapshot stopped the sandbox for 7 to 11 s. `timeout 1.5` gave exit code 124, and that was scored.

**Cause.** The parent's clocks run on while its files are read. That time is booked as `pause`, which never interrupts.

**Why it stays.** No fix has been tried. Such a stop could make a command *behind*, but timers that fall due during it must be found before the thaw.

**Test.** Expected to fail, in `make known`: `test_a_long_snapshot_does_not_use_up_a_timeout` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
It depends on timing, and did not show the bug in its one run, on busy cores.
