package save

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// An Upload takes roots to the store. Flush, Close and KeepFor must run alone.
type Upload struct {
	pipeline      *Pipeline
	uploader      *pack.Uploader
	rewriter      *snapshot.Rewriter
	id            pack.UploadID
	closed, ended bool
	// room is nil for an upload of Resume.
	room *room
	// resent is at least what has been added again in place of late packs.
	resent atomic.Int64
}

// A Saved is a root that has been added.
type Saved struct {
	// Root has the same digest, and reaches no scratch.
	Root snapshot.Root

	captured snapshot.Root
	known    []snapshot.Root
	// earlier has its versions that need a late pack (resend.go).
	earlier []snapshot.Root
}

// Begin returns a new upload, which is for one goroutine, and is flushed once. Its first Add may wait for other uploads.
func (p *Pipeline) Begin(ctx context.Context, options Options) (*Upload, error) {
	u, err := p.begin(ctx, options)
	if err != nil {
		return nil, err
	}
	u.room = &room{pools: p.pools, least: leastReserved}
	if options.Shared {
		u.room.least = mostReserved
	}
	u.rewriter.Admit = u.room.admit
	return u, nil
}

func (p *Pipeline) begin(ctx context.Context, options Options) (u *Upload, err error) {
	if err := p.config.Check(ctx); err != nil {
		return nil, err
	}
	u = &Upload{pipeline: p}
	select {
	case u.id = <-p.spare:
	default:
		if u.id, err = p.config.Ledger.OpenUpload(ctx); err != nil {
			return nil, err
		}
	}
	store, uploader := p.config.Store, pack.NewUploader
	if options.Store != nil {
		store = options.Store
	}
	if options.Shared {
		uploader = pack.NewSharedUploader
	}
	u.uploader = uploader(store, u.id, p.config.Keep)
	if options.Bulk {
		u.uploader.Grow()
	}
	u.rewriter = snapshot.NewRewriter(p.config.Chunks, u.uploader, pack.ID.IsScratch)
	u.rewriter.Hurry, u.rewriter.MostUploads = options.Hurry, mostUploads
	if options.Movable {
		u.uploader.PassOverLate(&p.renames)
		u.rewriter.Avoid = u.uploader.IsLate
	}
	return u, nil
}

// Add moves a root out of scratch. It stores nothing that known has already, so a commit must find those unchanged.
func (u *Upload) Add(ctx context.Context, root snapshot.Root, known ...snapshot.Root) (Saved, error) {
	moved, err := u.rewriter.Rewrite(ctx, root, known...)
	if errors.Is(err, snapshot.ErrNotAdmitted) {
		if err = u.room.await(ctx); err == nil {
			moved, err = u.rewriter.Rewrite(ctx, root, known...)
		}
	}
	return Saved{Root: moved, captured: root, known: known}, err
}

// ID names the upload to the ledger.
func (u *Upload) ID() pack.UploadID { return u.id }

// Bytes is the size of its packs so far. What was written twice counts once. A late pack may arrive before it is written again.
func (u *Upload) Bytes() int64 {
	return u.uploader.Bytes() - min(u.uploader.LateBytes(), u.resent.Load())
}

// Unstored is as for a pack.Uploader.
func (u *Upload) Unstored() int64 { return u.uploader.Unstored() }

// BePatientWhile is as for a pack.Uploader.
func (u *Upload) BePatientWhile(busy func() bool) { u.uploader.BePatientWhile(busy) }

// IsQuick is as for a pack.Uploader.
func (u *Upload) IsQuick() bool { return u.uploader.IsQuick() }

// Cut starts to store all that has been added.
func (u *Upload) Cut(ctx context.Context) error { return u.uploader.Cut(ctx) }

// Stored reports whether a root's packs are all in the store, so that it may be committed.
func (u *Upload) Stored(s Saved) bool { return u.uploader.Stored(s.Root.Packs) }

// NoteClosed says that a commit has closed the upload in the ledger.
func (u *Upload) NoteClosed() { u.closed = true }

// Close ends the upload. It may be called again.
func (u *Upload) Close() {
	if u.ended {
		return
	}
	u.ended = true
	u.uploader.Abort()
	u.room.release()
	u.pipeline.config.Written(uint64(u.uploader.Bytes()))
	if !u.closed {
		u.pipeline.config.Ledger.CloseUpload(u.id)
	}
}
