package blob

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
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

func TestBadRepliesOfTheOnlyEndpointAreTriedAgain(t *testing.T) {
	data := randomBytes(1000)
	half := func(contentRange string) func(http.ResponseWriter) {
		return func(w http.ResponseWriter) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Range", contentRange)
			w.WriteHeader(http.StatusPartialContent)
			_, _ = w.Write(data[10:60])
		}
	}
	for name, reply := range map[string]func(http.ResponseWriter){
		"a plain 404":   func(w http.ResponseWriter) { http.Error(w, "no backend", http.StatusNotFound) },
		"a short body":  half("bytes 10-109/1000"),
		"a short range": half("bytes 10-59/1000"),
	} {
		var gets atomic.Int64
		s := openHosts(t, gateway(t, data, func(w http.ResponseWriter, r *http.Request) bool {
			bad := r.Method == http.MethodGet && gets.Add(1) <= 3
			if bad {
				reply(w)
			}
			return bad
		}))
		if got, err := s.Get(t.Context(), "x", 10, 100); !bytes.Equal(got, data[10:110]) {
			t.Errorf("after %s: got %d bytes, %v", name, len(got), err)
		}
	}
}

func TestAProbeNeedsOnlyOneSoundEndpoint(t *testing.T) {
	refusing := func(status int, code string) string {
		return gateway(t, nil, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet {
				http.Error(w, fmt.Sprintf("<Error><Code>%s</Code></Error>", code), status)
			}
			return true
		})
	}
	silent := gateway(t, nil, func(_ http.ResponseWriter, r *http.Request) bool {
		<-r.Context().Done()
		return true
	})
	s := openHosts(t, silent, refusing(http.StatusNotFound, "NoSuchKey"), refusing(http.StatusForbidden, "RequestTimeTooSkewed"), "127.0.0.1:1")
	for range 10 {
		if err := Probe(t.Context(), s); err != nil {
			t.Fatal(err)
		}
	}
}
