package docker

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// OV-4.
func TestAnExecsIDOutlastsAnotherCallersKey(t *testing.T) {
	h, sealed := New(t.Context(), nil, nil, []string{"old", "new"}, nil), ""
	h.routes.HandleFunc("/seal", func(_ http.ResponseWriter, r *http.Request) { sealed = h.seals.seal(r.Context(), []byte("true")) })
	h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, api.DockerPath+api.DockerToken("new")+"/seal", nil))
	if plain, _ := newSeals([]string{"new"}).open(sealed); string(plain) != "true" {
		t.Errorf("without the old key, the id says %q", plain)
	}
}
