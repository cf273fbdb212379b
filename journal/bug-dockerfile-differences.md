# Dockerfiles build to another image than Docker's

**Ids:** CL-11. It is open.

**How it shows.** A build ignores its base's `SHELL`, lets an inherited `ENV` beat an `ARG`, and has no `$PATH` on an image from `import_image`. Through E2B it expands
variables wrongly.

**Cause.** `image/oci.go` ignores `Shell` and `OnBuild`. `scope` (`builder/stage.go`) prefers `ENV`. Python's `import_image` sets no `PATH`. `e2b/steps.go` has an
expansion of its own.

**Test.** Expected to fail:
- `test_a_build_uses_its_base_images_shell` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make test`
- `test_an_arg_wins_over_an_inherited_env` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make test`
- `test_an_imported_image_has_a_path_to_extend` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make test`
- `test_e2b_expands_variables_as_docker_does` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`

**Fix.** None has been tried yet.
