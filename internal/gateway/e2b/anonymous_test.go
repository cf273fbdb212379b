package e2b

import (
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestDenialsOfStrangersDoNotShutOutAValidSignature(t *testing.T) {
	if knownbug.Shows(t, "KN-45", `a valid request got: .*too many requests`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		checks := newAnonymousChecks()
		for range 2 * anonymousDenialBurst {
			if ok, _ := checks.check(t.Context(), func() bool { return false }); ok {
				t.Fatal("a stranger was let in")
			}
		}
		if ok, err := checks.check(t.Context(), func() bool { return true }); !ok {
			t.Errorf("a valid request got: %v", err)
		}
	})
}
