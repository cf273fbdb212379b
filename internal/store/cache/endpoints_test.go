package cache

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestDamageIsBelievedOnlyFromEveryEndpoint(t *testing.T) {
	data := []byte("the contents of a chunk")
	sound := chunk.Encode(data)
	flipped := bytes.Clone(sound)
	flipped[len(flipped)-1] ^= 1
	_, refs := fill(t, 1, pack.NewUploader)
	ref := pack.Ref{Hash: chunk.Sum(data), Location: pack.Location{Pack: refs[0].Pack, Length: uint32(len(sound))}}
	missing, away, passing := []byte("missing"), []byte("away"), []byte("flipped for a second")
	get := func(records ...[]byte) error {
		var hosts []string
		began := time.Now()
		for _, record := range records {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Method == http.MethodGet && bytes.Equal(record, missing):
					http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
				case r.Method == http.MethodGet && bytes.Equal(record, away):
					http.Error(w, "no backend", http.StatusServiceUnavailable)
				case bytes.Equal(record, passing) && time.Since(began) < time.Second:
					http.ServeContent(w, r, "", time.Now(), bytes.NewReader(flipped))
				case bytes.Equal(record, passing):
					http.ServeContent(w, r, "", time.Now(), bytes.NewReader(sound))
				default:
					http.ServeContent(w, r, "", time.Now(), bytes.NewReader(record))
				}
			}))
			defer server.Close()
			hosts = append(hosts, server.Listener.Addr().String())
		}
		store := must(blob.Open(t.Context(), "s3://key:secret@"+strings.Join(hosts, ",")+"/bucket?tls=0"))
		_, err := must(New(Config{Store: store})).Get(t.Context(), ref)
		return err
	}
	for range 20 {
		if err := get(flipped, flipped, missing, sound); err != nil {
			t.Fatal("beside a sound endpoint: ", err)
		}
	}
	if err := get(passing); err != nil {
		t.Error("when the only endpoint recovers: ", err)
	}
	if err := get(flipped, flipped); !errors.Is(err, chunk.ErrCorrupt) {
		t.Error("with no sound endpoint: ", err)
	}
	if err := get(missing, missing); !errors.Is(err, blob.ErrNotFound) {
		t.Error("when no endpoint has it: ", err)
	}
	for _, bad := range [][]byte{flipped, missing} {
		if err := get(bad, away); err == nil || errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, blob.ErrNotFound) {
			t.Error("while an endpoint is away: ", err)
		}
	}
}
