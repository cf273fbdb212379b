//go:build known

package cache

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// The only endpoint answers 200 with no body for 15 s. That is an outage, for the store is intact.
func TestEmptyRepliesAreNotDamage(t *testing.T) {
	if knownbug.Shows(t, "RS-6", `an intact chunk is called damaged`) {
		return
	}
	data := []byte("the contents of a chunk")
	record := chunk.Encode(data)
	_, refs := fill(t, 1, pack.NewUploader)
	ref := pack.Ref{Hash: chunk.Sum(data), Location: pack.Location{Pack: refs[0].Pack, Length: uint32(len(record))}}
	var empty atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if empty.Load() {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat)) // a reply without one is refused
			return
		}
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(record))
	}))
	defer server.Close()
	store := must(blob.Open(t.Context(), "s3://key:secret@"+server.Listener.Addr().String()+"/bucket?tls=0"))
	get := func() error {
		_, err := must(New(Config{Store: store})).Get(t.Context(), ref)
		return err
	}
	if err := get(); err != nil {
		t.Fatal("before the outage: ", err)
	}
	empty.Store(true)
	defer time.AfterFunc(15*time.Second, func() { empty.Store(false) }).Stop()
	if err := get(); errors.Is(err, chunk.ErrCorrupt) {
		t.Error("an intact chunk is called damaged: ", err)
	}
}
