//go:build known

package cache

import (
	"net/http"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

func TestAMomentOfNoSuchKeyIsNotALostPack(t *testing.T) {
	if knownbug.Shows(t, "RS-6", `an intact chunk, .* object not found`) {
		return
	}
	newMoodyStore(t).readThrough(t, 2*time.Second, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	})
}
