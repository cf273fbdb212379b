package tracee

import (
	"fmt"
	"strings"
)

// An IDMap translates user and group ids between the host and a sandbox, which has one map for both.
// An id that it lacks becomes the sandbox's root.
type IDMap []idRange

type idRange struct{ inner, outer, count uint32 }

// ReadIDMap returns the map of a thread's user namespace. That of a thread which is gone is empty.
func ReadIDMap(tid int) IDMap {
	text, _ := ReadFile(tid, "uid_map")
	return ParseIDMap(text)
}

// ParseIDMap takes the text of a uid_map.
func ParseIDMap(text string) (m IDMap) {
	for line := range strings.Lines(text) {
		var r idRange
		if _, err := fmt.Sscan(line, &r.inner, &r.outer, &r.count); err == nil {
			m = append(m, r)
		}
	}
	return m
}

// Inner returns the sandbox's id for one of the host.
func (m IDMap) Inner(id uint32) uint32 {
	for _, r := range m {
		if id-r.outer < r.count {
			return id - r.outer + r.inner
		}
	}
	return 0
}

// Outer returns the host's id for one of the sandbox.
func (m IDMap) Outer(id uint32) (root uint32) {
	for _, r := range m {
		if id-r.inner < r.count {
			return id - r.inner + r.outer
		}
		if r.inner == 0 {
			root = r.outer
		}
	}
	return root
}
