package ledger

import "testing"

func TestARollbackKeepsWhyItsSnapshotWasNotTried(t *testing.T) {
	s := new(Sandbox)
	s.Rollback(&Snapshot{ID: "s", Untried: "no capacity"}, "key")
	if s.Saved.Untried != "no capacity" {
		t.Errorf("its saved state is %v", s.Saved)
	}
}
