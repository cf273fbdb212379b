package blob

import (
	"context"
	"io"
	"sync"
	"time"
)

// Progress notes when one transfer last got further. It tells a slow store from one that is away.
// Bytes that a second try moves again are no progress.
type Progress struct {
	// OnMove, if it is set before the transfer, is told of each silence that has ended, and of the time since the first byte.
	OnMove func(silence, moving time.Duration)

	mu                    sync.Mutex
	furthest              int64
	firstMovedAt, movedAt time.Time
}

// NewProgress returns a Progress whose silence begins now.
func NewProgress() *Progress { return &Progress{movedAt: time.Now()} }

// Silence returns the time since the transfer last got further.
func (p *Progress) Silence() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.movedAt)
}

// Bytes returns how far the transfer has got.
func (p *Progress) Bytes() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.furthest
}

func (p *Progress) reach(offset int64) {
	p.mu.Lock()
	moved, silence := offset > p.furthest, time.Since(p.movedAt)
	if moved {
		p.movedAt = time.Now()
		if p.furthest == 0 {
			p.firstMovedAt = p.movedAt
		}
		p.furthest = offset
	}
	moving := p.movedAt.Sub(p.firstMovedAt)
	p.mu.Unlock()
	if moved && p.OnMove != nil {
		p.OnMove(silence, moving)
	}
}

type watcherKey struct{}

// A watcher is told how many bytes a try has moved so far.
type watcher func(offset int64)

// watch returns a context whose transfers report to w, as well as to whatever watches ctx.
func watch(ctx context.Context, w watcher) context.Context {
	return context.WithValue(ctx, watcherKey{}, watcher(func(offset int64) {
		w(offset)
		report(ctx, offset)
	}))
}

func report(ctx context.Context, offset int64) {
	if w, ok := ctx.Value(watcherKey{}).(watcher); ok {
		w(offset)
	}
}

// Watch returns a context for the one call that p is about.
func (p *Progress) Watch(ctx context.Context) context.Context { return watch(ctx, p.reach) }

// afterSilence calls f once silence, which begins now, has reached limit, unless ctx ends first.
func afterSilence(ctx context.Context, limit time.Duration, silence func() time.Duration, f func()) {
	for left := limit; left > 0; left = limit - silence() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(left):
		}
	}
	f()
}

// watchedReader is the body of one try.
type watchedReader struct {
	ctx    context.Context
	body   io.Reader
	offset int64
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.body.Read(p)
	r.offset += int64(n)
	report(r.ctx, r.offset)
	return n, err
}
