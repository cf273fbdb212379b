//go:build known

package knownbug

import "testing"

// MayShow is Shows for a bug whose timing cannot be forced: if the test passes, it only says so.
// It exists only under the build tag of `make known`, so CI cannot depend on it.
func MayShow(t *testing.T, bug, failure string) bool {
	t.Helper()
	return expect(t, bug, failure, true)
}
