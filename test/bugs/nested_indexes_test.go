//go:build known

package bugs

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/internal/image"
)

// GD-7
func TestAnIndexThatIsNamedManyTimesIsNotKeptAsOften(t *testing.T) {
	const kind, enough = "application/vnd.oci.image.index.v1+json", 1000
	stored, entries := map[string]string{}, ""
	for range 4 {
		body := fmt.Sprintf(`{"schemaVersion": 2, "mediaType": %q, "manifests": [%s]}`, kind, entries)
		digest := fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(body)))
		stored[digest], stored["latest"] = body, body
		entries = strings.Repeat(fmt.Sprintf(`,{"mediaType": %q, "size": %d, "digest": %q}`, kind, len(body), digest), 50)[1:]
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var fetches atomic.Int64
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fetches.Add(1) > enough {
			cancel()
		}
		w.Header().Set("Content-Type", kind)
		fmt.Fprint(w, stored[path.Base(r.URL.Path)])
	}))
	defer registry.Close()
	if _, _, err := image.Pull(ctx, registry.Listener.Addr().String()+"/image", nil, nil); fetches.Load() > enough {
		t.Errorf("four indexes were fetched over %d times", enough)
	} else if err == nil {
		t.Error("indexes with no image were accepted")
	}
}
