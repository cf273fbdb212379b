# A damaged layer is imported

**Ids:** RS-7. It is open.

**How it shows.** A damaged layer in an OCI layout is imported with no error.

**Cause.** Nothing checks a layout's blobs: `image/oci.go` compares a digest of the damaged bytes with itself.

**Test.** Expected to fail:
- `test_a_damaged_layer_is_refused` in [sdk/python/tests/bugs/test_imports.py](../sdk/python/tests/bugs/test_imports.py), run by `make test`

**Fix.** None has been tried yet.
