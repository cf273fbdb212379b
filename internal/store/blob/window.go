package blob

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Dozens of puts that share a slow link starve each other, until tries time out and are sent again. So only
// as many large ones send at once as the link carries in about a second. Waiting for the store's answer
// takes no place in the window, so a store that is slow to answer still gets many at a time.
const (
	// Smaller puts are sent at once.
	leastWindowed = 256 << 10

	leastWindow, firstWindow, mostWindow = 2, 8, 256
	// The window grows by one for each put that is sent within fastSend, and shrinks by one for each that takes over slowSend.
	fastSend, slowSend = time.Second, 2 * time.Second

	// mostUnsent bounds what the kernel takes ahead of the link, so that a body is read at the pace at which it is sent.
	mostUnsent = 256 << 10
)

// A sendWindow admits puts in order of arrival.
type sendWindow struct {
	mu      sync.Mutex
	size    int
	sending int
	waiting []chan struct{}
	// movedAt is when any put last sent a byte.
	movedAt time.Time
}

// enter waits for a place. The put must use the context that it returns, and call leave when it ends.
func (w *sendWindow) enter(ctx context.Context, size int64) (_ context.Context, leave func(), err error) {
	if size < leastWindowed {
		return ctx, func() {}, nil
	}
	if err := w.await(ctx); err != nil {
		return nil, nil, err
	}
	began, progress := time.Now(), NewProgress()
	var once sync.Once
	ctx = watch(ctx, func(offset int64) {
		progress.reach(offset)
		w.noteMovement(progress.Silence())
		if offset == size {
			once.Do(func() { w.release(growth(time.Since(began))) })
		}
	})
	return ctx, func() { once.Do(func() { w.release(0) }) }, nil
}

func growth(sentIn time.Duration) int {
	switch {
	case sentIn < fastSend:
		return 1
	case sentIn > slowSend:
		return -1
	}
	return 0
}

// await fails as a call does, if nothing has been sent for CallTimeout.
func (w *sendWindow) await(ctx context.Context) error {
	admitted := make(chan struct{})
	w.mu.Lock()
	w.waiting = append(w.waiting, admitted)
	w.admitLocked()
	w.mu.Unlock()
	var err error
	for left := CallTimeout; err == nil; {
		select {
		case <-admitted:
			return nil
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(left):
			if left = CallTimeout - w.silence(); left <= 0 {
				err = errSilent
			}
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.Index(w.waiting, admitted); i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
	} else {
		w.sending--
		w.admitLocked()
	}
	return err
}

func (w *sendWindow) admitLocked() {
	for len(w.waiting) > 0 && w.sending < w.size {
		close(w.waiting[0])
		w.waiting = w.waiting[1:]
		w.sending++
	}
}

func (w *sendWindow) release(growth int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Only a window that was full has been shown to be too small.
	if growth < 0 || len(w.waiting) > 0 {
		w.size = min(max(w.size+growth, leastWindow), mostWindow)
	}
	w.sending--
	w.admitLocked()
}

func (w *sendWindow) noteMovement(ago time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at := time.Now().Add(-ago); at.After(w.movedAt) {
		w.movedAt = at
	}
}

func (w *sendWindow) silence() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.movedAt)
}

// newDialer sets mostUnsent, and finds a dead machine within seconds. Its kernel answers a dial or a probe however slow
// the store is. Without the probes each idle connection to it would cost one more try its whole timeout.
func newDialer() *net.Dialer {
	probes := net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 4}
	return &net.Dialer{Timeout: 5 * time.Second, KeepAliveConfig: probes, Control: func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, mostUnsent) // without it, progress is only coarser
		})
	}}
}
