//go:build known

package disk_test

import (
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestWritingBackSinglePagesOnAFullDiskLosesNoOtherFile(t *testing.T) {
	if knownbug.Shows(t, "DSK-9", `\d+ files are lost, and the disk reports the disk is full`) {
		return
	}
	if b, lost := splitExtents(t); lost > 0 {
		t.Errorf("%d files are lost, and the disk reports %v", lost, b.Err())
	}
}
