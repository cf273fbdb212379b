package image

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
)

const (
	// answerTimeout leaves a mirror time to fetch a whole layer before it answers.
	answerTimeout = 5 * time.Minute
	// bodySilence is how long a download may bring nothing before it counts as cut.
	bodySilence = time.Minute
	// maxFruitless is how often in a row a download is taken up again without bringing a byte.
	maxFruitless = 4
)

// download sends a request. If the body of its answer is cut, it asks for the rest by range. The caller checks the whole against its digest.
func download(req *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	if req.Method != http.MethodGet || strings.Contains(req.URL.Path, "/manifests/") { // a tag may move between two requests
		return send(req)
	}
	body := &resumedBody{req: req, send: send}
	res, err := body.open()
	if err == nil {
		body.canResume, res.Body = res.StatusCode == http.StatusOK && !res.Uncompressed, body
	}
	return res, err
}

type resumedBody struct {
	req       *http.Request
	send      func(*http.Request) (*http.Response, error)
	canResume bool
	offset    int64
	fruitless int
	// part is the body of the last answer, and cut ends its request.
	part io.ReadCloser
	cut  context.CancelCauseFunc
}

var errSilent = errors.New("the registry has fallen silent")

func (b *resumedBody) open() (*http.Response, error) {
	ctx, cut := context.WithCancelCause(b.req.Context())
	req := b.req.Clone(ctx)
	if b.part != nil {
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-", b.offset))
	}
	res, err := b.send(req)
	if err == nil && b.part != nil && !strings.HasPrefix(res.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-", b.offset)) {
		res.Body.Close()
		err = fmt.Errorf("the registry answers %d when asked for the rest", res.StatusCode)
	}
	if err != nil {
		cut(nil)
		return nil, err
	}
	b.part, b.cut = res.Body, cut
	return res, nil
}

func (b *resumedBody) Read(p []byte) (int, error) {
	cut := b.cut
	silence := time.AfterFunc(bodySilence, func() { cut(errSilent) })
	n, err := b.part.Read(p)
	silence.Stop()
	if b.offset += int64(n); n > 0 {
		b.fruitless = 0
	}
	if err == nil || err == io.EOF || !b.canResume {
		return n, err
	}
	b.Close()
	for b.fruitless < maxFruitless && api.FailureOf(err).RetryAfter == nil {
		select {
		case <-time.After(time.Duration(b.fruitless) * time.Second / 2):
		case <-b.req.Context().Done():
			return n, b.req.Context().Err()
		}
		b.fruitless++
		if _, err = b.open(); err == nil && n > 0 { //nolint:bodyclose // it is b.part
			return n, nil
		} else if err == nil {
			return b.Read(p)
		}
	}
	b.canResume = false
	return n, fmt.Errorf("its download was cut after %d bytes: %w", b.offset, err)
}

func (b *resumedBody) Close() error {
	defer b.cut(nil)
	return b.part.Close()
}
