# A first write killed a reader, or failed under a debugger

**Status.** A program's write now kills no reader, and is denied with `ETXTBSY` instead (`test_a_reader_at_its_limit_survives_a_first_write`): [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** KN-17. It is open where the debugger has the writer, or a process that maps the file, and for a reader at its hard limit on descriptors if the host
lacks `CAP_SYS_RESOURCE`. **Found by** our own tests; the review of 20b9ba7 listed it.

**How it showed.** The first write to an inherited file killed a process that had it mapped and open over 256 times. While any process was traced, it
failed with `ETXTBSY` if the file was mapped.

**Cause.** Readers get new descriptions, and the daemon held all of them at once. For that it stopped every process, which it cannot do to one that is
traced.

**Fix.** Descriptions are replaced 256 at a time. A reader's soft limit on descriptors is raised meanwhile, as one at its limit was killed too. A
traced process that does not map the file runs on, and the others are stopped. One that does map it would need calls made in it, which only its tracer
can do: a second tracer is refused, and one that lets go loses its stop ([refused-pauses.md](../refused-pauses.md#debuggers-still-refused)). The write is denied, as the other choice is old bytes.

A hard limit is raised from outside, and put back. That takes `CAP_SYS_RESOURCE`, which the machine that runs our tests lacks. In a Debian guest on Linux 6.12, a reader with a limit of 3 was killed without it, and
with it saw the new bytes and kept its limit. A mapping can only be made from a descriptor, so without the capability there is no way to give it one.

**Test.** `TestSandbox/AFirstWriteHurtsNoReader`, and two tests in [test_files.py](../../sdk/python/tests/bugs/test_files.py) that failed before.
Expected to fail there, run by `make known`: `test_a_file_can_be_written_while_a_debugger_has_its_reader` and
`test_a_reader_at_its_hard_limit_survives_a_first_write` (a plain test where the capability is there).
So is `test_a_mapped_file_can_be_written_while_a_debugger_has_the_writer` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

An independent check found that a reader which has used up its `RLIMIT_AS` is killed too, as the calls that renew it need pages of scratch. No fix has been tried.
`test_a_reader_with_no_address_space_left_survives_a_first_write` shows it, under `make known`.

**Cost.** Two more short runs in each reader, and two calls to set its limit.

**Attempts to break it.** An independent review tried 700 locked descriptors at the soft limit, which held. A reader that has used up
its hard limit too is still killed, and now has an expected failure.
An independent check saw the soft limit hold, and come back unchanged, after a fork and after a pause. Their machine lacked `CAP_SYS_RESOURCE`, so the reader at its hard limit was killed, and the raising of that limit was only read.
