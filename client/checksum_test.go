package client

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAChecksumIgnoresOnlyWhatIsNamed(t *testing.T) {
	of := func(output string, piece int) checksum {
		s := sums{ignored: regexp.MustCompile(TimesAndAddresses)}
		for part := range slices.Chunk([]byte(output), piece) {
			s.add(part)
		}
		return s.final()
	}
	long := strings.Repeat("x", longestLine+5) + "\n"
	first := of(long+"<Thing object at 0x7f12ab>\n=== 1 failed, 4 passed in 9.98s ====", 7)
	for again, alike := range map[string]bool{
		"<Thing object at 0x7e00cd>\n== 1 failed, 4 passed in 61.02s (0:01:01) ==": true,
		"<Thing object at 0x7f12ab>\n=== 1 failed, 5 passed in 9.98s ====":         false,
		"<Thing object at 0x7f12ab>\n=== 1 failed, 4 passed in 9.98s ====\n":       false,
	} {
		if (of(long+again, 1<<30) == first) != alike {
			t.Errorf("%q is alike: %v", again, !alike)
		}
	}
}
