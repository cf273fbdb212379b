# A stale hint makes a sandbox unreachable

**Ids:** PR-7. It is open.

**How it shows.** A handle cannot reach its healthy sandbox while the host that it last saw it on is cut off.

**Cause.** `gateway/route.go` follows the hint, and returns `Unavailable` without reading the record.

**Test.** Expected to fail:
- `TestAWrongHintCostsOnlyADetour` in [test/bugs/routes_test.go](../test/bugs/routes_test.go), run by `make known`

**Fix.** None has been tried yet.
