package cache

import (
	"net/http"
	"testing"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// XPL-1: a read that had begun among peers asked one after the last had gone, and crashed lazyfs.
func TestAReadOutlastsTheLastPeer(t *testing.T) {
	store, refs := fill(t, 1, pack.NewUploader)
	c := must(New(Config{Store: store}))
	if _, ok := c.requestKept(t.Context(), http.MethodHead, "http://127.0.0.1:0", span{pack: refs[0].Pack, to: 1}); ok {
		t.Error("it has an answer")
	}
}
