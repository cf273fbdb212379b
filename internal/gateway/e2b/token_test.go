package e2b

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestATokenLastsAsLongAsItsClientsKey(t *testing.T) {
	during, after := &Handler{keys: []string{"old", "new"}}, &Handler{keys: []string{"new"}}
	for key, lasts := range map[string]bool{"old": false, "new": true} {
		r := &http.Request{Header: http.Header{}}
		r.Header.Set(api.KeyHeader, key)
		token := during.token(r, forEnvd, "box")
		if !during.checkToken(forEnvd, "box", token) {
			t.Errorf("a token made with the %s key is refused while both are known", key)
		}
		if ok := after.checkToken(forEnvd, "box", token); ok != lasts {
			t.Errorf("once the old key is gone, it is %t that a token made with the %s one is valid", ok, key)
		}
	}
}

func TestASignedURLHoldsWhoeverElseHasBeenGivenAToken(t *testing.T) {
	for _, keys := range [][]string{nil, {"ours", "theirs"}} {
		h, box := New(t.Context(), Config{APIKeys: keys}), &api.Sandbox{Id: "box", Generation: 1}
		tokenFor := func(key string) string {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			r.Header.Set(api.KeyHeader, key)
			return h.describe(r, box)["envdAccessToken"].(string)
		}
		signature := sha256.Sum256([]byte("/file:read::" + tokenFor("ours")))
		tokenFor("theirs")
		query := url.Values{"path": {"/file"}, "signature": {"v1_" + base64.RawStdEncoding.EncodeToString(signature[:])}}
		if g, err := h.authorize(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/files?"+query.Encode(), nil), ""); err != nil || g != box.Id {
			t.Errorf("with the keys %q it is granted %v: %v", keys, g, err)
		}
	}
}

// Gateways of both builds serve during an upgrade.
func TestTokensKeepTheFormOfTheFirstRelease(t *testing.T) {
	h := &Handler{keys: []string{"key"}}
	expiry := h.expiries()[0]
	claims := fmt.Sprintf("1-%d", expiry)
	if !h.checkToken(forEnvd, "box", claims+"."+signWith("key", []string{forEnvd, "box", claims})) {
		t.Error("its token is refused")
	}
	claims, signature, _ := strings.Cut(tokenUntil(expiry, "key", forEnvd, "box"), ".")
	var generation, until int64
	_, err := fmt.Sscanf(claims, "%d-%d", &generation, &until)
	if err != nil || generation != 1 || until != expiry || !h.verify(signature, forEnvd, "box", claims) {
		t.Errorf("it would refuse our claims, %q: %v", claims, err)
	}
}
