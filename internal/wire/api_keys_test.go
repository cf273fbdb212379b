package wire

import (
	"slices"
	"strings"
	"testing"
)

func TestACommentIsNoAPIKey(t *testing.T) {
	first, second := "e2b_"+strings.Repeat("1f", 20), strings.Repeat("a+/B", 10)+"xyz="
	if keys, err := parseAPIKeys([]byte(first + "\r\n\n  " + second + " \n")); err != nil || !slices.Equal(keys, []string{first, second}) {
		t.Errorf("two keys are read as %q, %v", keys, err)
	}
	for _, line := range []string{"# revoked " + second, "#" + second, second + " # for Ann", "// " + second, "//" + second, "revoked:", "old"} {
		if keys, err := parseAPIKeys([]byte(first + "\n" + line)); err == nil || strings.Contains(err.Error(), second) {
			t.Errorf("with the line %q: %q, %v", line, keys, err)
		}
	}
}
