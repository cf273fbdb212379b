package gateway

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
	"github.com/forkyard/forkyard/internal/wire"
)

const (
	// freeBody is about what any call costs.
	freeBody = 64 << 10
	// bodyPool is the bytes of the larger bodies of one kind that are under way. Decoding and forwarding take up to ten times that.
	bodyPool = 64 << 20
	// maxWaitingStreams bounds the HTTP/2 calls that wait. Each has up to 1 MiB of its connection's window meanwhile.
	maxWaitingStreams = 256
	// bodyPatience is how long a call may keep room from others while its sender is silent, or while it waits for its sandbox.
	bodyPatience = 15 * time.Second
)

var errCrowded = errors.New("the gateway has too many large calls under way")

func tryLater() error {
	return (&api.Failure{Kind: api.Unavailable, Message: errCrowded.Error(), RetryAfter: durationpb.New(time.Second)}).Err()
}

// orCrowded explains the error of a call that has had to give its room up.
func orCrowded(ctx context.Context, err error) error {
	if err != nil && errors.Is(context.Cause(ctx), errCrowded) {
		return tryLater()
	}
	return err
}

// A door charges large bodies before it reads them (rule 11).
type door struct {
	next http.Handler
	// Each kind has a room, as a write may wait for a command, and a command for another's input.
	rooms          map[string]*bodyRoom
	waitingStreams atomic.Int64
}

type bodyRoom struct {
	*semaphore.Weighted
	waiting atomic.Int64
}

// chargeBodies has calls to sandboxes wait, with their large bodies unread, while too many others are under way.
func chargeBodies(next http.Handler) http.Handler {
	room := func() *bodyRoom { return &bodyRoom{Weighted: semaphore.NewWeighted(bodyPool)} }
	writes := room()
	return &door{next: next, rooms: map[string]*bodyRoom{
		apiconnect.GuestWriteFileProcedure:    writes,
		apiconnect.GuestWriteArchiveProcedure: writes,
		apiconnect.GuestExecProcedure:         room(),
		apiconnect.GuestInputProcedure:        room(),
	}}
}

type bodyKey struct{}

// releaseBody is for a call that goes on, but no longer holds its body.
func releaseBody(ctx context.Context) {
	if body, ok := ctx.Value(bodyKey{}).(*chargedBody); ok {
		body.release()
	}
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if room := d.rooms[r.URL.Path]; room != nil && (r.ContentLength < 0 || r.ContentLength > freeBody) {
		ctx, cancel := context.WithCancelCause(r.Context())
		defer cancel(nil)
		body := &chargedBody{ReadCloser: r.Body, door: d, room: room, request: r, control: http.NewResponseController(w), cancel: cancel}
		defer body.release()
		r = r.WithContext(context.WithValue(ctx, bodyKey{}, body))
		r.Body = body
	}
	d.next.ServeHTTP(w, r)
}

type chargedBody struct {
	io.ReadCloser
	door    *door
	room    *bodyRoom
	request *http.Request
	control *http.ResponseController
	cancel  context.CancelCauseFunc
	read    int
	reading atomic.Bool

	mu      sync.Mutex
	held    int64
	overdue *time.Timer // set once it has been charged
}

func (b *chargedBody) Read(p []byte) (int, error) {
	if b.overdue == nil && (b.read >= freeBody || b.request.ContentLength > 0) {
		if err := b.charge(); err != nil {
			return 0, err
		}
	}
	b.reading.Store(true)
	n, err := b.ReadCloser.Read(p)
	b.reading.Store(false)
	if b.overdue != nil && (b.read+n)/freeBody > b.read/freeBody {
		b.overdue.Reset(bodyPatience)
	}
	if b.read += n; errors.Is(err, os.ErrDeadlineExceeded) {
		err = tryLater()
	}
	return n, err
}

func (b *chargedBody) charge() error {
	size := b.request.ContentLength
	if size < 0 || size > wire.MaxMessage {
		size = wire.MaxMessage
	}
	if !b.room.TryAcquire(size) {
		if err := b.await(size); err != nil {
			return err
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held, b.overdue = size, time.AfterFunc(bodyPatience, b.giveWay)
	return nil
}

func (b *chargedBody) await(size int64) error {
	if b.request.ProtoMajor == 2 {
		defer b.door.waitingStreams.Add(-1)
		if b.door.waitingStreams.Add(1) > maxWaitingStreams {
			return tryLater()
		}
	}
	b.room.waiting.Add(1)
	defer b.room.waiting.Add(-1)
	return b.room.Acquire(b.request.Context(), size)
}

// giveWay ends the call if another waits for its room. Its client repeats it, as after any cut.
func (b *chargedBody) giveWay() {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.held == 0:
	case b.room.waiting.Load() == 0:
		b.overdue.Reset(time.Second)
	default:
		if b.cancel(errCrowded); b.reading.Load() {
			_ = b.control.SetReadDeadline(time.Now()) // a body that has no deadline is in memory
		}
	}
}

func (b *chargedBody) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held > 0 {
		b.overdue.Stop()
		b.room.Release(b.held)
		b.held = 0
	}
}
