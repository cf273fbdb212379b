package blob

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

// Progress notes when some calls to a Store last moved bytes. It tells a slow store from one that is away.
type Progress struct {
	began time.Time
	// last is the time of the latest movement, since began.
	last atomic.Int64
}

// NewProgress returns a Progress whose silence begins now.
func NewProgress() *Progress { return &Progress{began: time.Now()} }

// Note says that something has just moved.
func (p *Progress) Note() { p.last.Store(int64(time.Since(p.began))) }

// Silence returns the time since anything moved.
func (p *Progress) Silence() time.Duration { return time.Since(p.began) - time.Duration(p.last.Load()) }

type progressKey struct{}

// A watcher is one of the Progresses that a context has.
type watcher struct {
	progress *Progress
	outer    *watcher
}

// Watch returns a context whose calls report to p, as well as to any Progress that watches ctx.
func (p *Progress) Watch(ctx context.Context) context.Context {
	outer, _ := ctx.Value(progressKey{}).(*watcher)
	return context.WithValue(ctx, progressKey{}, &watcher{p, outer})
}

func noteProgress(ctx context.Context) {
	for w, _ := ctx.Value(progressKey{}).(*watcher); w != nil; w = w.outer {
		w.progress.Note()
	}
}

// watchedReader reports each read that gives bytes.
type watchedReader struct {
	ctx context.Context
	io.Reader
}

func (r watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		noteProgress(r.ctx)
	}
	return n, err
}
