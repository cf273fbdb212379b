package host

import (
	"context"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// newImportUpload returns an upload for an image that lies in scratch, once the store has room for it.
func (h *Host) newImportUpload(ctx context.Context) (*save.Upload, error) {
	storage, err := h.ledger.Accounts.GetStorage(ctx)
	switch {
	case err != nil || storage.Capacity == 0:
	case storage.Stored+h.written.Load() > 0:
		err = h.awaitReserved(ctx)
	default: // there is nothing to pause yet, so the first image may have all the room, and needs only its compressed size
		return h.saves.Begin(ctx, save.Options{Shared: true, Store: &cappedStore{Store: h.writer(), capacity: storage.Capacity}})
	}
	if err != nil {
		return nil, err
	}
	return h.saves.Begin(ctx, save.Options{Shared: true})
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
