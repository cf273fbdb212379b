package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func uploadKey(owner IncarnationID, id pack.UploadID) string {
	return uploadPrefix + string(owner) + nameEncoding.EncodeToString(id[:])
}

func decodeUpload(p kv.Pair) (id pack.UploadID, err error) {
	raw, err := nameEncoding.DecodeString(suffix(p.Key, uploadPrefix, nameLen))
	if err != nil || copy(id[:], raw) != len(id) {
		return id, damaged(p, "bad upload id")
	}
	return id, nil
}

// Uploads opens and closes the uploads that keep new packs from garbage collection.
type Uploads struct{ conn *connection }

// OpenUpload returns a new upload, whose packs are safe from collection until it
// is closed. Call it before writing the first one.
func (ups *Uploads) OpenUpload(ctx context.Context, inc *Incarnation) (pack.UploadID, error) {
	id := pack.NewUploadID()
	ch := new(change)
	ch.requireLive(inc.ID)
	ch.put(uploadKey(inc.ID, id), nil)
	if _, err := ups.conn.apply(ctx, ch); err != nil {
		if errors.Is(err, ErrUnknown) {
			inc.abandon(id)
		}
		return pack.UploadID{}, err
	}
	return id, nil
}

// CloseUpload succeeds for an upload that is closed already. Once it has, no
// commit from the upload can land, not even one that returned ErrUnknown. If it
// fails, a later Renew closes the upload.
func (ups *Uploads) CloseUpload(ctx context.Context, inc *Incarnation, id pack.UploadID) error {
	ch := new(change)
	ch.delete(uploadKey(inc.ID, id))
	_, err := ups.conn.apply(ctx, ch)
	if err != nil {
		inc.abandon(id)
	}
	return err
}

// CloseUploadLater leaves an upload to the next Renew, or CloseLeftUploads. All commits from it must have had an outcome.
func (inc *Incarnation) CloseUploadLater(id pack.UploadID) { inc.abandon(id) }

// CloseLeftUploads closes now what the next Renew would.
func (ups *Uploads) CloseLeftUploads(ctx context.Context, inc *Incarnation) error {
	ids, deletions := inc.leftUploads()
	if len(ids) == 0 {
		return nil
	}
	_, err := ups.conn.retry(ctx, kv.Txn{Then: deletions})
	if err == nil {
		inc.noteClosed(ids)
	}
	return err
}

// leftUploads returns as many as fit beside a renewal.
func (inc *Incarnation) leftUploads() (ids []pack.UploadID, deletions []kv.Op) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	for _, id := range inc.abandoned[:min(len(inc.abandoned), kv.MaxOps/2)] {
		ids, deletions = append(ids, id), append(deletions, kv.Delete(uploadKey(inc.ID, id)))
	}
	return ids, deletions
}

func (inc *Incarnation) noteClosed(ids []pack.UploadID) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	inc.abandoned = slices.DeleteFunc(inc.abandoned, func(id pack.UploadID) bool { return slices.Contains(ids, id) })
}

func (inc *Incarnation) abandon(id pack.UploadID) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	inc.abandoned = append(inc.abandoned, id)
}

// closeUploadsOf is for an incarnation that can open no more.
func (ups *Uploads) closeUploadsOf(ctx context.Context, owner IncarnationID) error {
	reply, err := ups.conn.readOne(ctx, kv.Prefix(uploadPrefix+string(owner)).Keys())
	if err != nil {
		return err
	}
	return ups.conn.deleteUnchanged(ctx, reply.Pairs)
}

// closeOrphanedUploads closes the uploads of all incarnations that are not live.
func (ups *Uploads) closeOrphanedUploads(ctx context.Context) error {
	res, err := ups.conn.read(ctx, kv.Prefix(uploadPrefix).Keys(), kv.Prefix(beatPrefix).Keys())
	if err != nil {
		return err
	}
	live := incarnations(res.Replies[1], beatPrefix)
	return ups.conn.deleteUnchanged(ctx, slices.DeleteFunc(res.Replies[0].Pairs, func(p kv.Pair) bool {
		rest := suffix(p.Key, uploadPrefix, 0)
		return live[rest[:min(len(rest), nameLen)]]
	}))
}

func incarnations(reply kv.Reply, prefix string) map[string]bool {
	set := make(map[string]bool, len(reply.Pairs))
	for _, p := range reply.Pairs {
		set[suffix(p.Key, prefix, 0)] = true
	}
	return set
}

// consume returns a change that deletes p, if it is unchanged.
func consume(p kv.Pair) *change {
	ch := new(change)
	ch.require(kv.Unchanged(p.Key, p.Rev), ErrConflict)
	ch.delete(p.Key)
	return ch
}

// unlessConflict returns the first error that is not a conflict.
func unlessConflict(errs []error) error {
	for _, err := range errs {
		if err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return nil
}
