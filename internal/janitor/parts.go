package janitor

import (
	"cmp"
	"context"
	"hash/crc32"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// leastPartBytes is the least store that is worth a janitor of its own.
// Duplicates in different parts are not found.
const leastPartBytes = 2 << 30

// A part is one janitor's share of a compaction. The zero part is all of it.
type part struct{ index, of uint32 }

// Compact implements api.Janitor.
func (j *Janitor) Compact(ctx context.Context, req *api.CompactRequest) (*api.CompactResponse, error) {
	if _, err := j.checkMark(ctx); err != nil {
		return nil, err
	}
	written, err := j.compact(ctx, time.Time{}, part{req.Part, req.Parts})
	return &api.CompactResponse{WrittenBytes: written}, err
}

// compactTogether deals a large store out among the janitors, and returns what they wrote.
func (j *Janitor) compactTogether(ctx context.Context, stored uint64) (uint64, error) {
	var helpers []string
	for _, s := range j.members.List() {
		if s.Role == ledger.Janitor && s.State == ledger.Live && uint64(len(helpers)) < stored/leastPartBytes {
			helpers = append(helpers, s.Address)
		}
	}
	if len(helpers) < 2 || j.config.Janitors == nil {
		return j.compact(ctx, time.Time{}, part{})
	}
	var written atomic.Uint64
	var all errgroup.Group
	for i, address := range helpers {
		all.Go(func() error {
			req := &api.CompactRequest{Part: uint32(i), Parts: uint32(len(helpers))}
			res, err := j.config.Janitors(address).Compact(ctx, req)
			if api.KindOf(err) == api.Unavailable && ctx.Err() == nil {
				res, err = j.Compact(ctx, req)
			}
			written.Add(res.GetWrittenBytes())
			return err
		})
	}
	err := all.Wait()
	return written.Load(), err
}

// take returns the records of p, and pins the packs that the others hold. Records
// go by the host on which their oldest ancestor was taken, because relatives
// share packs, and so do strangers that one host saved. Images belong to no part.
func (p part) take(records []ledger.Record, roots *ledger.Roots) (mine []ledger.Record) {
	if p.of < 2 {
		return records
	}
	snapshots := map[string]*ledger.Snapshot{}
	for _, r := range records {
		if s, ok := r.(*ledger.Snapshot); ok {
			snapshots[s.ID] = s
		}
	}
	homes := map[string]string{}
	var homeOf func(id string) string
	homeOf = func(id string) string {
		home, known := homes[id]
		if s := snapshots[id]; !known && s != nil {
			homes[id] = "" // a damaged ledger could have a cycle
			home = cmp.Or(homeOf(s.Parent), string(s.Home), s.ID)
			homes[id] = home
		}
		return home
	}
	for _, r := range records {
		home := ""
		switch r := r.(type) {
		case *ledger.Snapshot:
			home = homeOf(r.ID)
		case *ledger.Sandbox:
			home = cmp.Or(homeOf(r.Line), ledger.Family(r.ID))
		}
		if home != "" && crc32.ChecksumIEEE([]byte(home))%p.of == p.index {
			mine = append(mine, r)
		} else {
			pin(r, roots)
		}
	}
	return mine
}
