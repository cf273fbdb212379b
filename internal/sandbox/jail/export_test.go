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
