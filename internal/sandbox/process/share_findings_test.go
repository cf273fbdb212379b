package process

import (
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
)

func TestSnapshotsShareOnlyEqualFindingsOfOneFile(t *testing.T) {
	restore := func(inode uint32, obstacle string) *stubs.Findings {
		file := &state.SearchedFile{Inode: inode, Size: 1, ChangedNs: -1, Findings: &stubs.Findings{Obstacle: obstacle}}
		shareFindings([]*state.SearchedFile{file})
		return file.Findings
	}
	first := restore(1, "true")
	if restore(1, "true") != first {
		t.Error("a sibling has a copy of its own")
	}
	if restore(2, "true") == first {
		t.Error("two files have one copy")
	}
	if forged, after := restore(1, "forged"), restore(1, "true"); forged.Obstacle != "forged" || after.Obstacle != "true" {
		t.Errorf("got %v and then %v", forged, after)
	}
}
