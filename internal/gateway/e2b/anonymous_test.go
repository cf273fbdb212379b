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
	h := &Handler{keys: []string{"other", "key"}, anonymous: newAnonymousChecks(), guests: otter.Must(&otter.Options[grant, *guestFacts]{})}
	for range 2 * anonymousDenialBurst {
		_, _ = h.anonymous.check(t.Context(), func() bool { return false })
	}
	fetch := func(g grant) (grant, error) {
		sum := sha256.Sum256([]byte("/f:read::" + tokenUntil(h.expiries()[0], "key", forEnvd, g)))
		query := url.Values{"path": {"/f"}, "signature": {"v1_" + base64.RawStdEncoding.EncodeToString(sum[:])}}
		return h.authorize(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/files?"+query.Encode(), nil), "box")
	}
	for _, want := range []grant{{"box", 1}, {"box", 7}} {
		if got, err := fetch(want); err != nil || got != want {
			t.Errorf("a signature for %v gives %v, %v", want, got, err)
		}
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
