package jail

import (
	"testing"
	"time"
)

// SetTeardownTimeout lasts until the test ends.
func SetTeardownTimeout(t testing.TB, timeout time.Duration) {
	before := teardownTimeout
	teardownTimeout = timeout
	t.Cleanup(func() { teardownTimeout = before })
}

// SetMachineFiles names files that stand for the kernel's settings until the test ends.
func SetMachineFiles(t testing.TB, corePattern, terminalLimit string) {
	pattern, limit := corePatternFile, terminalLimitFile
	corePatternFile, terminalLimitFile = corePattern, terminalLimit
	t.Cleanup(func() { corePatternFile, terminalLimitFile = pattern, limit })
}
