# A host that is cut from the store attracts work

**Ids:** PR-2. It is open.

**How it shows.** A host that is cut from the store attracts resumes and forks, which then hang.

**Cause.** Placement, `Host.Reserve` and `Host.Resume` ignore the host's problems. Starts that hang are not in its load, so it stays the emptiest.

**Test.** Expected to fail:
- `TestAHostWithoutTheStoreGetsNoNewSandboxes` in [test/bugs/routes_test.go](../test/bugs/routes_test.go), run by `make known`

**Fix.** None has been tried yet.
