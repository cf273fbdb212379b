# Three calls forget their keys

**Ids:** PR-13, CHK-8. It is open.

**How it shows.** A late repeat of a resume, an update or a snapshot can end a hold, open a network again, or bring a deleted snapshot back.

**Cause.** A resume that found its sandbox live records no key. `Update` never reads its key. A snapshot's key is only its record.

**Test.** Expected to fail:
- `TestALateRepeatUndoesNothing` in [test/bugs/repeats_test.go](../test/bugs/repeats_test.go), run by `make test`

**Fix.** None has been tried yet.
