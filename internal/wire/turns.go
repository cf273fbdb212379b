package wire

import (
	"io"
	"net/http"
	"sync"
)

// A role needs over twice a request's size to receive it, before any of its pools can count it.
// So large requests to one role are sent a few at a time, and the rest wait with their sender, who has them anyway.
const (
	largeRequest = 256 << 10
	largeAtOnce  = 4
)

// inTurns is a transport that sends large requests in turns. A turn ends with the body, and does not wait for the answer.
type inTurns struct {
	*http.Transport
	turns sync.Map // address -> chan struct{}
}

func (t *inTurns) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.ContentLength < largeRequest { // or a stream, whose reader sets its pace
		return t.Transport.RoundTrip(req)
	}
	stored, _ := t.turns.LoadOrStore(req.URL.Host, make(chan struct{}, largeAtOnce))
	turns := stored.(chan struct{})
	select {
	case turns <- struct{}{}:
	case <-req.Context().Done():
		_ = req.Body.Close()
		return nil, req.Context().Err()
	}
	body := &sentBody{req.Body, sync.OnceFunc(func() { <-turns })}
	defer body.sent()
	try := *req
	try.Body = body
	return t.Transport.RoundTrip(&try)
}

type sentBody struct {
	io.ReadCloser
	sent func()
}

func (b *sentBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		b.sent()
	}
	return n, err
}
