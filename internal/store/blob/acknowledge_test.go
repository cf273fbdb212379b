package blob

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Something before the store answers the first two writes itself, and whatever is asked between them.
func TestS3DoesNotTakeAnyPageForAnAcknowledgement(t *testing.T) {
	for name, c := range map[string]struct {
		pageTag   string
		encrypted bool
	}{
		"a page":                    {},
		"a page with an ETag":       {pageTag: `"5f3a-12"`},
		"before an encrypted store": {pageTag: `"5f3a-12"`, encrypted: true},
	} {
		t.Run(name, func(t *testing.T) {
			var mu sync.Mutex
			var writes int
			var stored []byte
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				mu.Lock()
				defer mu.Unlock()
				if r.Method == http.MethodPut {
					writes++
				}
				switch {
				case writes <= 2:
					w.Header().Set("ETag", c.pageTag)
					w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
					fmt.Fprint(w, "<html>Back soon</html>")
				case r.Method != http.MethodPut:
					http.ServeContent(w, r, "", time.Now(), bytes.NewReader(stored))
				case c.encrypted:
					stored = body
					w.Header().Set("ETag", fmt.Sprintf(`"%x"`, randomBytes(md5.Size)))
				default:
					stored = body
					w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
				}
			}))
			defer server.Close()
			data := randomBytes(1000)
			check(t, openHosts(t, server.Listener.Addr().String()).Put(t.Context(), "x", data))
			mu.Lock()
			defer mu.Unlock()
			if !bytes.Equal(stored, data) {
				t.Error("the object was acknowledged, and is not in the store")
			}
		})
	}
}

// The store does not check the MD5 that it is sent, and the first write is damaged on its way.
func TestS3DoesNotAcknowledgeAnObjectDamagedInTheMiddle(t *testing.T) {
	var mu sync.Mutex
	var stored []byte
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		if r.Method != http.MethodPut {
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(stored))
			return
		}
		if stored == nil {
			body[len(body)/2]++
		}
		stored = body
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	}))
	defer server.Close()
	data := randomBytes(1000)
	check(t, openHosts(t, server.Listener.Addr().String()).Put(t.Context(), "x", data))
	mu.Lock()
	defer mu.Unlock()
	if !bytes.Equal(stored, data) {
		t.Error("the object was acknowledged, and the store has other bytes")
	}
}

func TestS3DoesNotTakeAPageForAnEmptyListing(t *testing.T) {
	var listings atomic.Int64
	s := openHosts(t, gateway(t, nil, func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case !r.URL.Query().Has("list-type"):
		case listings.Add(1) <= 2:
			fmt.Fprint(w, "<html><body>Back soon</body></html>")
		default:
			fmt.Fprint(w, xml.Header, `<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`,
				strings.Repeat("<Contents><Key>x</Key></Contents>", 100), "</ListBucketResult>")
		}
		return true
	}))
	if names, err := Names(t.Context(), s, ""); len(names) != 100 || err != nil {
		t.Errorf("it lists %d objects of 100: %v", len(names), err)
	}
}
