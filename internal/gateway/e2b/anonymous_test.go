package e2b

import (
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/maypok86/otter/v2"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestDenialsOfStrangersDoNotShutOutAValidSignature(t *testing.T) {
	h := &Handler{keys: []string{"other", "key"}, anonymous: newAnonymousChecks(), guests: otter.Must(&otter.Options[string, *guestFacts]{})}
	for range 2 * anonymousDenialBurst {
		_, _ = h.anonymous.check(t.Context(), func() bool { return false })
	}
	sum := sha256.Sum256([]byte("/f:read::" + tokenUntil(h.expiries()[0], "key", forEnvd, "box")))
	query := url.Values{"path": {"/f"}, "signature": {"v1_" + base64.RawStdEncoding.EncodeToString(sum[:])}}
	if got, err := h.authorize(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/files?"+query.Encode(), nil), "box"); got != "box" {
		t.Errorf("a valid signature gives %q, %v", got, err)
	}
}

func TestDenialsOfStrangersDoNotShutOutAPublicPort(t *testing.T) {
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
