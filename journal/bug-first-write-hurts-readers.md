# A first write can kill a reader, or fail

**Ids:** KN-17. It is open.

**How it shows.** The first write to an inherited file kills a reader that has it mapped and open over 256 times. Under a debugger it fails with `ETXTBSY`.

**Cause.** Readers are renewed in one batch, with every process stopped, which a tracer prevents.

**Test.** Expected to fail:
- `test_a_reader_with_many_descriptors_survives_a_first_write` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make test`
- `test_a_mapped_file_can_be_written_under_a_debugger` in [sdk/python/tests/bugs/test_files.py](../sdk/python/tests/bugs/test_files.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [copy-up.md](copy-up.md).
