package blob

import (
	"errors"
	"net/http"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// One endpoint of two has a wrong clock, or is a proxy with no backend. The other is sound.
func TestOneEndpointsRefusalIsNotTheStores(t *testing.T) {
	data := randomBytes(1000)
	for name, refuse := range map[string]func(http.ResponseWriter){
		"503, the control": func(w http.ResponseWriter) { http.Error(w, "no backend", http.StatusServiceUnavailable) },
		"plain 404":        func(w http.ResponseWriter) { http.Error(w, "404 page not found", http.StatusNotFound) },
		"wrong clock": func(w http.ResponseWriter) {
			http.Error(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>", http.StatusForbidden)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "503, the control" && knownbug.Shows(t, "PR-4", `\d+ of 50 rounds of a get and a put failed`) {
				return
			}
			s := openHosts(t, gateway(t, data, nil), gateway(t, data, func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method != http.MethodHead {
					refuse(w)
				}
				return true
			}))
			var failed, missing int
			for range 50 {
				_, err := s.Get(t.Context(), "x", 0, 10)
				if errors.Is(err, ErrNotFound) {
					missing++
				}
				if errors.Join(err, s.Put(t.Context(), "x", data)) != nil {
					failed++
				}
			}
			if failed > 0 {
				t.Errorf("%d of 50 rounds of a get and a put failed; %d gets said that the object does not exist", failed, missing)
			}
		})
	}
}
