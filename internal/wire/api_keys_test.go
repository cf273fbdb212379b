package wire

import (
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestACommentIsNoAPIKey(t *testing.T) {
	if keys, err := parseAPIKeys([]byte("first\r\n\n  second \n")); err != nil || !slices.Equal(keys, []string{"first", "second"}) {
		t.Errorf("two keys are read as %q, %v", keys, err)
	}
	for _, line := range []string{"# revoked old", "#old", "old # for Ann", "// old"} {
		if keys, err := parseAPIKeys([]byte("new\n" + line)); err == nil || strings.Contains(err.Error(), "old") {
			t.Errorf("with the line %q: %q, %v", line, keys, err)
		}
	}
}

func TestANoteOfOneWordIsNoAPIKey(t *testing.T) {
	if knownbug.Shows(t, "TO-13", `the keys are .*"revoked:"`) {
		return
	}
	if keys, _ := parseAPIKeys([]byte("new\nrevoked:\n")); slices.Contains(keys, "revoked:") {
		t.Errorf("the keys are %q", keys)
	}
}
