package blob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
)

func TestATryThatOutlastsItsPutSendsNoLaterBytes(t *testing.T) {
	data := make([]byte, 16<<20)
	ctx, giveUp := context.WithCancel(t.Context())
	reused, got := make(chan struct{}), make(chan []byte, 1)
	var first sync.Once
	s := openHosts(t, gateway(t, nil, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength < int64(len(data)) {
			return false
		}
		first.Do(func() {
			giveUp()
			<-reused
			body, _ := io.ReadAll(r.Body)
			got <- body
		})
		return true
	}))
	if s.Put(ctx, "a/b", data) == nil {
		t.Fatal("a put that was called off has succeeded")
	}
	for i := range data {
		data[i] = 0xff
	}
	close(reused)
	if bytes.IndexByte(<-got, 0xff) >= 0 {
		t.Error("the store was sent what its caller wrote afterwards")
	}
}

func TestALoanCannotBeReadOnceItHasEnded(t *testing.T) {
	lent := lend([]byte("ab"))
	body, got := lent.reader(), make([]byte, 1)
	if _, err := body.Read(got); err != nil || got[0] != 'a' {
		t.Fatalf("read %q: %v", got, err)
	}
	lent.end()
	if n, err := body.Read(got); n != 0 || !errors.Is(err, errLoanEnded) {
		t.Errorf("read %d bytes: %v", n, err)
	}
}
