// Package save moves captures out of a host's scratch and into the store. Snapshots, pauses, saves of files alone and imports
// all take the same steps: Begin or Resume an upload, Add roots, Flush, commit in the ledger, and Close or KeepFor.
//
// Invariants:
//   - An upload is open in the ledger before its first byte is written, and until Close or a commit closes it (rule 2).
//   - Move and Flush may change a Saved.Root that is not stored yet. One that is stored stays as it is.
//   - All uploads together hold a bounded amount of memory (room.go).
//   - Nothing reads an added root's scratch once Add, Move and Flush have returned.
//
// Its locks are leaves.
package save

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	spareUploads = 5
	// mostUploads is how many earlier uploads a saved root may need. Each takes 14 bytes of a record, which lists two roots and may have 256 KiB.
	mostUploads = 1024
)

// Ledger opens and closes the uploads of one incarnation.
type Ledger interface {
	OpenUpload(ctx context.Context) (pack.UploadID, error)
	// CloseUpload does not wait.
	CloseUpload(id pack.UploadID)
}

// Config is what a Pipeline needs of its host.
type Config struct {
	Ledger Ledger
	Store  blob.Store
	Chunks snapshot.Reader
	// Check is asked before each upload.
	Check func(context.Context) error
	// Keep is given packs that are worth caching.
	Keep func(pack.ID, []byte)
	// Written is told the size of each upload that has ended.
	Written func(bytes uint64)
}

// Pipeline makes a host's uploads. It is safe for concurrent use.
type Pipeline struct {
	config Config
	// spare has uploads that are open and unused, so that a save waits for etcd once.
	spare      chan pack.UploadID
	renames    blob.Renames
	unfinished unfinishedUploads
	pools      pools
}

// New returns a pipeline.
func New(config Config) *Pipeline {
	return &Pipeline{config: config, spare: make(chan pack.UploadID), pools: newPools()}
}

// OpenSpares keeps some uploads open until ctx ends.
func (p *Pipeline) OpenSpares(ctx context.Context) {
	var all sync.WaitGroup
	for range spareUploads {
		all.Go(func() { p.keepSpare(ctx) })
	}
	all.Wait()
}

func (p *Pipeline) keepSpare(ctx context.Context) {
	for ctx.Err() == nil {
		spare, retry := p.spare, (<-chan time.Time)(nil)
		id, err := p.config.Ledger.OpenUpload(ctx)
		if err != nil {
			spare, retry = nil, time.After(time.Second)
		}
		select {
		case spare <- id:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// Options say how to fill an upload.
type Options struct {
	// Hurry is snapshot.Rewriter's, for a caller who waits for one small root.
	Hurry bool
	// Bulk is for many roots that will not be read here soon. See pack.Uploader.Grow.
	Bulk bool
	// Movable has what a late pack holds written again. The caller keeps each root's scratch until Flush, and names the root there.
	Movable bool
	// Shared is for what many hosts will want.
	Shared bool
	// Store, if set, takes the place of the pipeline's.
	Store blob.Store
}
