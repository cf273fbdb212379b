package host

import (
	"context"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// newImportUpload returns an upload for an image that lies in scratch, once the store has room for it.
func (h *Host) newImportUpload(ctx context.Context) (*upload, error) {
	storage, err := h.ledger.GetStorage(ctx)
	switch {
	case err != nil || storage.Capacity == 0:
	case storage.Stored+h.written.Load() > 0:
		err = h.awaitReserved(ctx)
	default: // there is nothing to pause yet, so the first image may have all the room, and needs only its compressed size
		return h.newUpload(ctx, func(store blob.Store, id pack.UploadID, keep func(pack.ID, []byte)) *pack.Uploader {
			return pack.NewSharedUploader(&cappedStore{Store: store, capacity: storage.Capacity}, id, keep)
		})
	}
	if err != nil {
		return nil, err
	}
	return h.newUpload(ctx, pack.NewSharedUploader)
}

type cappedStore struct {
	blob.Store
	capacity uint64
	asked    atomic.Uint64
}

func (s *cappedStore) Put(ctx context.Context, name string, data []byte) error {
	if s.asked.Add(uint64(len(data))) > s.capacity {
		return api.Errorf(api.Refused, "the image is larger than the store's capacity of %d MiB", s.capacity>>20)
	}
	return s.Store.Put(ctx, name, data)
}
