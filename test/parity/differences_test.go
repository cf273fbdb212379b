package parity

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// underCaptures are the reasons for which a test may differ only in a sandbox that is captured.
var underCaptures = []string{
	"the wall clock",
	"Inode numbers of pipes, sockets, socket files and unlinked files",
	"A process's resident size falls at a restore",
}

// A difference lets some tests of a project have another result than in the container.
type difference struct {
	project string
	tests   *regexp.Regexp
	reason  string
}

type differences []difference

// readDifferences fails for a reason that the documentation does not have.
func readDifferences(t *testing.T) (all differences) {
	text, err := os.ReadFile("testdata/differences.txt")
	check(t, err)
	documentation, err := os.ReadFile("../../docs/process-state.md")
	check(t, err)
	documented := strings.Join(strings.Fields(string(documentation)), " ")
	var reason string
	for line := range strings.Lines(string(text)) {
		switch fields := strings.Fields(line); {
		case len(fields) == 0 || strings.HasPrefix(fields[0], "#"):
		case line[0] != '\t':
			reason = strings.Join(fields, " ")
			if !strings.Contains(documented, reason) {
				t.Errorf("docs/process-state.md does not say %q", reason)
			}
		default:
			all = append(all, difference{fields[0], regexp.MustCompile(strings.Join(fields[1:], " ")), reason})
		}
	}
	return all
}

// reason returns why a test may differ, or nothing.
func (all differences) reason(project string, way way, test string) string {
	for _, d := range all {
		if d.project == project && d.tests.MatchString(test) && (way == captured || !slices.Contains(underCaptures, d.reason)) {
			return d.reason
		}
	}
	return ""
}
