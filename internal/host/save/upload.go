package save

import (
	"context"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// An Upload takes roots to the store. Flush, Close and KeepFor must run alone.
type Upload struct {
	pipeline *Pipeline
	options  Options
	attempt  *attempt
}

// An attempt is one upload of the ledger. A late Flush makes more than one (resend.go).
type attempt struct {
	*pack.Uploader
	rewriter      *snapshot.Rewriter
	id            pack.UploadID
	closed, ended bool
}

// A Saved is a root that has been added.
type Saved struct {
	// Root has the same digest, and reaches no scratch.
	Root snapshot.Root

	captured snapshot.Root
	known    []snapshot.Root
}

func (p *Pipeline) begin(ctx context.Context, options Options) (a *attempt, err error) {
	if err := p.config.Check(ctx); err != nil {
		return nil, err
	}
	a = new(attempt)
	select {
	case a.id = <-p.spare:
	default:
		if a.id, err = p.config.Ledger.OpenUpload(ctx); err != nil {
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
	if a.Uploader = uploader(store, a.id, p.config.Keep); options.Bulk {
		a.Grow()
	}
	a.rewriter = snapshot.NewRewriter(p.config.Chunks, a.Uploader, pack.ID.IsScratch)
	a.rewriter.Hurry, a.rewriter.MostUploads = options.Hurry, mostUploads
	return a, nil
}

func (p *Pipeline) end(a *attempt) {
	if a.ended {
		return
	}
	a.ended = true
	a.Abort()
	p.config.Written(uint64(a.Bytes()))
	if !a.closed {
		p.config.Ledger.CloseUpload(a.id)
	}
}

// Add moves a root out of scratch. It stores nothing that known has already, so a commit must find those unchanged.
func (u *Upload) Add(ctx context.Context, root snapshot.Root, known ...snapshot.Root) (Saved, error) {
	moved, err := u.attempt.rewriter.Rewrite(ctx, root, known...)
	return Saved{moved, root, known}, err
}

// ID names the upload to the ledger.
func (u *Upload) ID() pack.UploadID { return u.attempt.id }

// Bytes is the size of its packs so far.
func (u *Upload) Bytes() int64 { return u.attempt.Bytes() }

// IsQuick is as for a pack.Uploader.
func (u *Upload) IsQuick() bool { return u.attempt.IsQuick() }

// Cut starts to store all that has been added.
func (u *Upload) Cut(ctx context.Context) error { return u.attempt.Cut(ctx) }

// Stored reports whether a root's packs are all in the store, so that it may be committed.
func (u *Upload) Stored(s Saved) bool { return u.attempt.Stored(s.Root.Packs) }

// NoteClosed says that a commit has closed the upload in the ledger.
func (u *Upload) NoteClosed() { u.attempt.closed = true }

// Close ends the upload. It may be called again.
func (u *Upload) Close() { u.pipeline.end(u.attempt) }
