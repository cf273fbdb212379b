package cpuclass

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/level"
)

func TestASaveGoesOnlyToHostsThatReadItsLevel(t *testing.T) {
	old := "abc-" + Features()
	current := WithLevel(old, level.Top)
	for _, needs := range []string{"", "-" + Features(), old} {
		for _, class := range []string{old, current} {
			if err := Compatible(WithLevel(needs, level.One), class); err != nil {
				t.Errorf("%q of level 1 on %q: %v", needs, class, err)
			}
		}
		if err := Compatible(WithLevel(needs, level.Top), current); err != nil {
			t.Errorf("%q of the top level: %v", needs, err)
		}
		if err := Compatible(WithLevel(needs, level.Two), old); err == nil || !strings.Contains(err.Error(), "a newer Forkyard, for the formats of level 2") {
			t.Errorf("%q of level 2 on a host of level 1: %v", needs, err)
		}
	}
}

func TestFeaturesKeepTheirBits(t *testing.T) {
	var names []string
	for _, f := range list() {
		if names = append(names, f.name); f.name == "level_2" {
			break
		}
	}
	if got := fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(names, " ")))); got != "b299bb61f15b9ea9" {
		t.Errorf("the features up to level_2 have the hash %s: only ever append", got)
	}
}
