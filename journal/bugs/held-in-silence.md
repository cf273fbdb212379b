# A held command waited with no error

**Ids:** KN-37. It is open for a fast writer. **Found** before 20b9ba7, whose review listed it.

**How it showed.** While the store was full, calls to a sandbox that was held had no answer after three minutes.

**Cause.** Only `inspect` gave the reason, and a hold has no end.

**Fix.** Once a hold has lasted two minutes, a call that has to wait for the sandbox's programs ends with the reason: as `Interrupted`, or as `LimitExceeded` if the sandbox has most of the room itself.
It is not `Refused`, which tells a client that nothing has started. The command is not killed, and can be attached to again.

**Still open.** A fast writer can pass `--capacity`, by what it writes in the half second between two measurements and until it is held. Closing that means reserving each sandbox's whole limit, or shrinking its disk as the reservation runs out. Neither was tried: the first admits few sandboxes, and the second gives a program
`ENOSPC` for our shortage. Measuring more often was: against a capacity of 400 MiB, four `dd` wrote 1,300 to 1,600 MiB (all that they had) as it is, and 770 to 950 with a look every 20 ms and the governor at every tick,
in five runs each on a loaded machine. They write several GB a second, so no rate of looking closes it, and that was not kept.
`test_a_fast_writer_is_held_within_the_capacity` is expected to fail for it, under `make known`; it depends on timing.

**Test.** `TestACallDoesNotWaitForEverForASandboxThatIsHeld`. `test_a_command_that_is_held_for_a_full_store_is_decided` was the expected failure.

**Cost.** A caller that would have waited for longer gets an error.

**Attempts to break it.** An independent review read it, and ran nothing against it.
