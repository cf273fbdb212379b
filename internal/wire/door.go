package wire

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
)

const (
	// freeBody is about what any call costs.
	freeBody = 64 << 10
	// bodyPool is the bytes of the larger bodies of one kind that are under way. Decoding and forwarding take about four times that.
	bodyPool = 192 << 20
	// maxWaitingStreams bounds the HTTP/2 calls that wait. Each has up to 1 MiB of its connection's window meanwhile.
	maxWaitingStreams = 256
	// bodySilence is how long a sender that has room may send nothing.
	bodySilence = 30 * time.Second
)

// A door charges large bodies before it reads them (rule 11).
type door struct {
	next http.Handler
	// Each kind has a pool, as a write may wait for a command, and a command for another's input.
	pools   map[string]*semaphore.Weighted
	waiting atomic.Int64
}

// ChargeBodies has calls to sandboxes wait, with their large bodies unread, while too many others are under way.
func ChargeBodies(next http.Handler) http.Handler {
	writes := semaphore.NewWeighted(bodyPool)
	return &door{next: next, pools: map[string]*semaphore.Weighted{
		apiconnect.GuestWriteFileProcedure:    writes,
		apiconnect.GuestWriteArchiveProcedure: writes,
		apiconnect.GuestExecProcedure:         semaphore.NewWeighted(bodyPool),
		apiconnect.GuestInputProcedure:        semaphore.NewWeighted(bodyPool),
	}}
}

type bodyKey struct{}

// ReleaseBody is for a call that goes on, but no longer holds its body.
func ReleaseBody(ctx context.Context) {
	if body, ok := ctx.Value(bodyKey{}).(*chargedBody); ok {
		body.release()
	}
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if pool := d.pools[r.URL.Path]; pool != nil && (r.ContentLength < 0 || r.ContentLength > freeBody) {
		body := &chargedBody{ReadCloser: r.Body, door: d, pool: pool, request: r, control: http.NewResponseController(w), release: func() {}}
		defer func() { body.release() }()
		r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, body))
		r.Body = body
	}
	d.next.ServeHTTP(w, r)
}

type chargedBody struct {
	io.ReadCloser
	door    *door
	pool    *semaphore.Weighted
	request *http.Request
	control *http.ResponseController
	read    int
	charged bool
	release func()
}

func (b *chargedBody) Read(p []byte) (int, error) {
	if b.read >= freeBody && !b.charged {
		if err := b.charge(); err != nil {
			return 0, err
		}
	}
	if b.charged && b.control.SetReadDeadline(time.Now().Add(bodySilence)) == nil {
		defer func() { _ = b.control.SetReadDeadline(time.Time{}) }() // as it has just worked
	}
	n, err := b.ReadCloser.Read(p)
	if b.read += n; errors.Is(err, os.ErrDeadlineExceeded) {
		err = api.Errorf(api.Unavailable, "the request's body has stood still for %v", bodySilence)
	}
	return n, err
}

func (b *chargedBody) charge() error {
	size := b.request.ContentLength
	if size < 0 || size > MaxMessage {
		size = MaxMessage
	}
	if b.request.ProtoMajor == 2 {
		defer b.door.waiting.Add(-1)
		if b.door.waiting.Add(1) > maxWaitingStreams {
			return (&api.Failure{Kind: api.Unavailable, Message: "the gateway has too many large requests waiting", RetryAfter: durationpb.New(time.Second)}).Err()
		}
	}
	if err := b.pool.Acquire(b.request.Context(), size); err != nil {
		return err
	}
	b.charged, b.release = true, sync.OnceFunc(func() { b.pool.Release(size) })
	return nil
}
