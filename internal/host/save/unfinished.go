package save

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// The upload of a pause that has failed, or whose caller has gone, stays open for a while. The next
// try captures the same sandboxes again, and stores only the chunks that the upload does not have.
const (
	unfinishedLife = 10 * time.Minute
	// mostUnfinished bounds the memory that they hold: a few packs each, and the locations of their chunks.
	mostUnfinished = 8
)

// unfinishedUploads has those uploads. Each is used by one pause at a time.
type unfinishedUploads struct {
	mu   sync.Mutex
	list []*unfinishedUpload
}

type unfinishedUpload struct {
	*Upload
	sandboxes []string
	expiry    *time.Timer
}

// Resume returns the upload in which some of those sandboxes were last being saved, or else a new one. It is movable.
func (p *Pipeline) Resume(ctx context.Context, sandboxes ...string) (*Upload, error) {
	up := p.unfinished.take(func(u *unfinishedUpload) bool {
		return slices.ContainsFunc(sandboxes, func(id string) bool { return slices.Contains(u.sandboxes, id) })
	})
	if up == nil {
		return p.begin(ctx, Options{Bulk: len(sandboxes) > 1, Movable: true})
	}
	// What has failed the last try may have taken its packs too.
	err := p.config.Check(ctx)
	if err == nil {
		err = up.uploader.Verify(ctx)
	}
	switch {
	case errors.Is(err, pack.ErrLost):
		up.Close()
		return p.Resume(ctx, sandboxes...)
	case err != nil:
		up.KeepFor(slices.Clone(sandboxes)...)
		return nil, err
	}
	up.uploader.Retry()
	return up, nil
}

// KeepFor takes the place of Close. If the upload has part of the unsaved sandboxes, it stays open for Resume.
func (u *Upload) KeepFor(unsaved ...string) { u.pipeline.unfinished.keep(u, unsaved) }

func (us *unfinishedUploads) keep(up *Upload, unsaved []string) {
	us.mu.Lock()
	defer us.mu.Unlock()
	if len(unsaved) == 0 || up.Bytes() == 0 || len(us.list) == mostUnfinished {
		up.Close()
		return
	}
	kept := &unfinishedUpload{Upload: up, sandboxes: unsaved}
	kept.expiry = time.AfterFunc(unfinishedLife, func() {
		if us.take(func(u *unfinishedUpload) bool { return u == kept }) != nil {
			up.Close()
		}
	})
	us.list = append(us.list, kept)
}

// Forget is for a sandbox that has left the host. It closes an upload that nobody is left to finish.
func (p *Pipeline) Forget(sandbox string) {
	us := &p.unfinished
	us.mu.Lock()
	defer us.mu.Unlock()
	us.list = slices.DeleteFunc(us.list, func(u *unfinishedUpload) bool {
		u.sandboxes = slices.DeleteFunc(u.sandboxes, func(id string) bool { return id == sandbox })
		if len(u.sandboxes) > 0 {
			return false
		}
		u.expiry.Stop()
		u.Close()
		return true
	})
}

// take removes and returns the first upload that is wanted, or nil.
func (us *unfinishedUploads) take(wanted func(*unfinishedUpload) bool) *Upload {
	us.mu.Lock()
	defer us.mu.Unlock()
	i := slices.IndexFunc(us.list, wanted)
	if i < 0 {
		return nil
	}
	u := us.list[i]
	u.expiry.Stop()
	us.list = slices.Delete(us.list, i, i+1)
	return u.Upload
}
