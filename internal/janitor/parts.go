package janitor

import (
	"cmp"
	"context"
	"hash/crc32"
	"log/slog"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// leastPartBytes is the least store that is worth a janitor of its own.
// Duplicates in different parts are not found.
const leastPartBytes = 2 << 30

// A part is one janitor's share of a compaction or a check. The zero part is all of it.
// The one after the last has the packs that no other can free.
type part struct{ index, of uint32 }

// helpers returns the addresses of the janitors among which work on that many
// bytes is dealt out. It returns none if one janitor is enough.
func (j *Janitor) helpers(stored uint64) (addresses []string) {
	for _, s := range j.members.Janitors() {
		if s.RenewsHere && uint64(len(addresses)) < stored/j.partBytes {
			addresses = append(addresses, s.Address)
		}
	}
	if len(addresses) < 2 || j.config.Janitors == nil {
		return nil
	}
	return addresses
}

// Compact implements api.Janitor.
func (j *Janitor) Compact(ctx context.Context, req *api.CompactRequest) (*api.CompactResponse, error) {
	if err := j.checkWritable(ctx); err != nil {
		return nil, err
	}
	packs, err := j.list(ctx)
	if err != nil {
		return nil, err
	}
	within := scope{wasteOnly: req.WasteOnly}
	if req.Before != nil {
		within.before = req.Before.AsTime()
	}
	written, err := j.compact(ctx, packs, within, part{req.Part, req.Parts})
	return &api.CompactResponse{WrittenBytes: written}, err
}

// compactTogether deals a large store out among the janitors, and returns what they wrote.
func (j *Janitor) compactTogether(ctx context.Context, packs listing, within scope) (uint64, error) {
	helpers := j.helpers(packs.bytes())
	if helpers == nil {
		return j.compact(ctx, packs, within, part{})
	}
	var written atomic.Uint64
	var all errgroup.Group
	for i, address := range helpers {
		all.Go(func() error {
			req := &api.CompactRequest{Part: uint32(i), Parts: uint32(len(helpers)), WasteOnly: within.wasteOnly}
			if !within.before.IsZero() {
				req.Before = timestamppb.New(within.before)
			}
			res, err := j.config.Janitors(address).Compact(ctx, req)
			if api.KindOf(err) == api.Unavailable && ctx.Err() == nil {
				res, err = j.Compact(ctx, req)
			}
			written.Add(res.GetWrittenBytes())
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return written.Load(), err
	}
	rest, err := j.compact(ctx, packs, within, part{uint32(len(helpers)), uint32(len(helpers))})
	return written.Load() + rest, err
}

// Check implements api.Janitor.
func (j *Janitor) Check(ctx context.Context, req *api.CheckRequest, out *connect.ServerStream[api.CheckResponse]) error {
	if marks, err := j.readMarks(ctx); err != nil {
		return err
	} else if marks.WrongStore() {
		return errWrongStore // the janitor that has asked then checks this part itself
	}
	v, err := j.readView(ctx, req.Revision)
	if err == nil {
		v, err = j.listView(ctx, v)
	}
	if err != nil {
		return err
	}
	return j.checkPart(ctx, v, req, out.Send)
}

// dealOut has helpers check the records of a revision. A part that one of them leaves
// unfinished is done again here, from this janitor's own view, so found may hear things twice.
func (j *Janitor) dealOut(ctx context.Context, helpers []string, rev int64, quick bool, own func() (view, error), found func(*api.CheckResponse) error) *errgroup.Group {
	all, ctx := errgroup.WithContext(ctx)
	for i, address := range helpers {
		all.Go(func() error {
			req := &api.CheckRequest{Part: uint32(i), Parts: uint32(len(helpers)), Revision: rev, Quick: quick}
			stream, err := j.config.Janitors(address).Check(ctx, req)
			if err == nil {
				for err == nil && stream.Receive() {
					err = found(stream.Msg())
				}
				err = cmp.Or(err, stream.Err())
				_ = stream.Close() // it has said all that it will
			}
			if err != nil && ctx.Err() == nil {
				slog.Warn("janitor: checking another's part", "janitor", address, "err", err)
				v, err := own()
				if err != nil {
					return err
				}
				return j.checkPart(ctx, v, req, found)
			}
			return err
		})
	}
	return all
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
	partOf := func(r ledger.Record) uint32 {
		home := ""
		switch r := r.(type) {
		case *ledger.Snapshot:
			home = homeOf(r.ID)
		case *ledger.Sandbox:
			home = cmp.Or(homeOf(r.Line), ledger.Family(r.ID))
		}
		if home == "" {
			return p.of
		}
		return crc32.ChecksumIEEE([]byte(home)) % p.of
	}
	if p.index == p.of {
		return p.takeRest(records, roots, partOf)
	}
	for _, r := range records {
		if partOf(r) == p.index {
			mine = append(mine, r)
		} else {
			pin(r, roots)
		}
	}
	return mine
}

// takeRest pins the packs that only one other part holds, and returns the records that hold any other.
func (p part) takeRest(records []ledger.Record, roots *ledger.Roots, partOf func(ledger.Record) uint32) []ledger.Record {
	holders := map[pack.ID]uint32{}
	for _, r := range records {
		own := partOf(r)
		for _, id := range ledger.RootOf(r).Packs {
			if other, held := holders[id]; held && other != own {
				holders[id] = p.index
			} else {
				holders[id] = own
			}
		}
	}
	for id, holder := range holders {
		roots.Packs[id] = roots.Packs[id] || holder != p.index
	}
	return touching(records, func(id pack.ID) bool { return !roots.Packs[id] })
}
