# Imports differ from their images

**Ids:** RS-8. It is open.

**How it shows.** An import drops ACLs, takes the first of several images, and mishandles device nodes and large attributes.

**Cause.** `image/oci.go` takes the first manifest that fits, and passes over devices. `image/import.go` drops `system.posix_acl_*`, and allows attributes that the upper
layer cannot hold.

**Test.** Expected to fail:
- `test_a_layout_of_two_images_is_refused` in [sdk/python/tests/bugs/test_imports.py](../sdk/python/tests/bugs/test_imports.py), run by `make test`
- `test_an_acl_is_kept` in [sdk/python/tests/bugs/test_imports.py](../sdk/python/tests/bugs/test_imports.py), run by `make test`
- `test_a_device_replaces_a_lower_file` in [sdk/python/tests/bugs/test_imports.py](../sdk/python/tests/bugs/test_imports.py), run by `make test`

**Fix.** None has been tried yet.
