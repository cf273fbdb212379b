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

// A difference is the expected failure of some tests of a project: they have another result than in the container.
type difference struct {
	bug, reason string
	always      bool
	project     string
	tests       *regexp.Regexp
}

type differences []*difference

// readDifferences fails for a bug that is not open, and for a reason that the documentation does not have.
func readDifferences(t *testing.T) (all differences) {
	read := func(path string) string {
		text, err := os.ReadFile(path)
		check(t, err)
		return string(text)
	}
	known := read("../../docs/known-issues.md") + read("../../docs/rare-issues.md")
	documented := strings.Join(strings.Fields(read("../../docs/process-state.md")), " ")
	var group difference
	for line := range strings.Lines(read("testdata/differences.txt")) {
		switch fields := strings.Fields(line); {
		case len(fields) == 0 || strings.HasPrefix(fields[0], "#"):
		case line[0] != '\t':
			group = difference{bug: fields[0], always: fields[1] != "sometimes", reason: strings.Join(fields[2:], " ")}
			if !strings.Contains(known, "| ["+group.bug+"](") {
				t.Errorf("neither docs/known-issues.md nor docs/rare-issues.md has %s", group.bug)
			}
			if !strings.Contains(documented, group.reason) {
				t.Errorf("docs/process-state.md does not say %q", group.reason)
			}
		default:
			d := group
			d.project, d.tests = fields[0], regexp.MustCompile(strings.Join(fields[1:], " "))
			all = append(all, &d)
		}
	}
	return all
}

// of returns those that are expected of one run.
func (all differences) of(project string, way way) differences {
	return slices.DeleteFunc(slices.Clone(all), func(d *difference) bool {
		return d.project != project || way != captured && slices.Contains(underCaptures, d.reason)
	})
}

// find returns the one that covers a test, or nil.
func (all differences) find(test string) *difference {
	for _, d := range all {
		if d.tests.MatchString(test) {
			return d
		}
	}
	return nil
}
