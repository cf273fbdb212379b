package janitor

import (
	"context"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// CheckCopy is a full fsck of a backup. It calls no role, writes nothing to the store, and needs no write to the records to succeed.
func CheckCopy(ctx context.Context, records *ledger.Ledger, store blob.Store) (*api.FsckResponse, error) {
	j, err := New(Config{Ledger: records, Store: store, Hosts: func(string) apiconnect.HostClient { return nil }})
	if err != nil {
		return nil, err
	}
	return j.check(ctx, false)
}
