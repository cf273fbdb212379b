# A program under ThreadSanitizer cannot be saved with a System V segment

**Status.** Fixed for a segment that is attached whole, and its test passes: [unread-input.md](../unread-input.md). One that `mprotect` or `munmap` has split is still refused under the sanitizer, for which `test_a_program_under_thread_sanitizer_can_be_paused_with_a_split_segment` is marked as expected to fail. What follows is the record up to then.

**Ids:** GC-1. An independent check found it. It breaks P12 and P9.

**How it shows.** A program that is built with `-fsanitize=thread` attaches a System V segment. Every snapshot and pause of its sandbox is then `Uncapturable`: `failed on trial: ... attaching shared memory: ... invalid argument`.
The sandbox runs on. The same program is paused if it has no segment, or no sanitizer. By reading, any process is refused that has a mapping at 0x2bad00000000 and a segment above it.

**Cause.** `attach` (`fds/ipc.go`) attaches each segment at the fixed address 0x2bad00000000, and moves it from there. The sanitizer reserves all the addresses that a program may not use, and that is among them.
Areas are restored from the lowest up, so the reservation is there first.

**Fix.** None has been tried. The restorer knows every address that is in use (`restorer.used`), and could choose a gap that fits.

**Test.** `test_a_program_under_thread_sanitizer_can_be_paused_with_a_segment` in [test_order_and_segments.py](../../sdk/python/tests/bugs/test_order_and_segments.py) is expected to fail, under `make known`.
