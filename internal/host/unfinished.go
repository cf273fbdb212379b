package host

import (
	"context"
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
	*upload
	sandboxes []string
	expiry    *time.Timer
}

// uploadFor returns the upload in which some of boxes were last being paused, or else a new one.
func (h *Host) uploadFor(ctx context.Context, boxes []*box) (*upload, error) {
	up := h.unfinished.take(func(u *unfinishedUpload) bool {
		return slices.ContainsFunc(boxes, func(b *box) bool { return slices.Contains(u.sandboxes, b.id) })
	})
	if up == nil {
		return h.newUpload(ctx, pack.NewUploader)
	}
	up.Retry()
	return up, nil
}

// keep takes over the upload of a pause that has ended, and closes it unless it has part of the unsaved sandboxes.
func (us *unfinishedUploads) keep(up *upload, unsaved []string) {
	us.mu.Lock()
	defer us.mu.Unlock()
	if len(unsaved) == 0 || up.Bytes() == 0 || len(us.list) == mostUnfinished {
		up.close()
		return
	}
	kept := &unfinishedUpload{upload: up, sandboxes: unsaved}
	kept.expiry = time.AfterFunc(unfinishedLife, func() {
		if us.take(func(u *unfinishedUpload) bool { return u == kept }) != nil {
			up.close()
		}
	})
	us.list = append(us.list, kept)
}

// forget is for a sandbox that has left the host. It closes an upload that nobody is left to finish.
func (us *unfinishedUploads) forget(sandbox string) {
	us.mu.Lock()
	defer us.mu.Unlock()
	us.list = slices.DeleteFunc(us.list, func(u *unfinishedUpload) bool {
		u.sandboxes = slices.DeleteFunc(u.sandboxes, func(id string) bool { return id == sandbox })
		if len(u.sandboxes) > 0 {
			return false
		}
		u.expiry.Stop()
		u.close()
		return true
	})
}

// take removes and returns the first upload that is wanted, or nil.
func (us *unfinishedUploads) take(wanted func(*unfinishedUpload) bool) *upload {
	us.mu.Lock()
	defer us.mu.Unlock()
	i := slices.IndexFunc(us.list, wanted)
	if i < 0 {
		return nil
	}
	u := us.list[i]
	u.expiry.Stop()
	us.list = slices.Delete(us.list, i, i+1)
	return u.upload
}
