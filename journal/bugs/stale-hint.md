# A stale hint makes a sandbox unreachable

**Ids:** PR-7. **Found by** the review of 20b9ba7.

**How it showed.** A handle cannot reach its healthy sandbox while the host that it last saw it on is cut off.

**Cause.** `gateway/route.go` follows the hint, and returns `Unavailable` without reading the record.

**Fix.** After `Unavailable` from a host that was only guessed, by a hint or a remembered route, the gateway reads the record. If that names another host or none,
the call goes on as after `Moved`, and the new route is remembered.

**Test.** `TestAStaleHintToAHostThatCannotAnswerIsADetour` in [internal/gateway/detour_test.go](../../internal/gateway/detour_test.go), and
`TestAWrongHintCostsOnlyADetour` in `make known`. Both failed without the fix.

**Cost.** One read after such a failure.

**Attempts to break it.** An independent review tried a stale route together with another stale hint, a hint to a destroyed sandbox, and a true hint to a host that
fails, all with fake hosts. It held: one detour, `NotFound`, and `Unavailable` with no second call.
