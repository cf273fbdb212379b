# Dockerfiles built to another image than Docker's

**Ids:** CL-11. **Found by** the review of 20b9ba7.

**How it showed.** A build ignored its base's `SHELL` and `ONBUILD`, let an inherited `ENV` beat an `ARG`, and had no `$PATH` on an image from `import_image`. Through E2B it expanded variables wrongly.

**Cause.** `image/oci.go` ignored `Shell` and `OnBuild`. `scope` (`builder/stage.go`) preferred `ENV`. Python's `import_image` sets no `PATH`. `e2b/steps.go` had an expansion of its own.

**Fix.** An image's `Startup` keeps its shell, which its health check uses too, and a base with `ONBUILD` is refused. The later of an `ARG` and an `ENV` wins in the steps. A build starts with a `PATH`.
E2B's builds use the builder's lexer, on the variables from before the step.

**Test.** Four tests in [test_clients.py](../../sdk/python/tests/bugs/test_clients.py), which were expected failures until the fix, and `test_a_base_with_onbuild_is_refused_and_its_shell_is_used`.
There was no Docker to compare with: the rules are from the source of BuildKit.

**Cost.** `Startup` has two new fields, which an image that was imported earlier lacks. Through E2B, a `${` that is never closed now fails the build.

**Attempts to break it.** An independent review built six Dockerfiles with `ARG`, `ENV` and `SHELL` in either order and across stages. All were as expected of BuildKit.
