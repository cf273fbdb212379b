package ledger

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Deletions, pauses and holds are never refused, and a change to one member writes its whole group again. One member after another
// leaves sixteen times the group's size in etcd's history, for which no room is kept. So above three quarters of the quota a janitor
// compacts that history at once, and above five sixths such changes give it some time to. Those that wait together share a write.
// See journal/bugs/single-destroys-fill-etcd.md.

// used returns the last measurement.
func (sp *Space) used() (bytes, quota int64) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.seen.Used, sp.seen.Quota
}

// awaitRelief waits for a short term at most: something else may have filled etcd.
func (sp *Space) awaitRelief(ctx context.Context) {
	for began := time.Now(); time.Since(began) < ShortTerm; {
		if used, quota := sp.used(); used <= quota/6*5 || sleep(ctx, spaceInterval/4) != nil {
			return
		}
	}
}

// Reliever returns a janitor's task, which compacts etcd's history if that is urgent. Work that reads an earlier revision then has to start again.
func (sp *Space) Reliever() func(context.Context) error {
	var least int64 // that etcd has held since it last did
	return func(ctx context.Context) error {
		_ = sp.CheckSpace() // which keeps the measurements going
		used, quota := sp.used()
		if least = min(least, used); used <= quota/4*3 || used < least+quota/64 {
			return nil
		}
		err := sp.compactNow(ctx)
		if err == nil {
			least = used
		}
		return err
	}
}

func (sp *Space) compactNow(ctx context.Context) error {
	res, err := sp.conn.read(ctx, kv.Get(clusterKey))
	if err == nil {
		err = sp.conn.store.Compact(ctx, res.Rev)
	}
	if errors.Is(err, kv.ErrCompacted) {
		return nil
	}
	return err
}

// dropHistory is for a restore, which writes every record again, and needs none of the history that the backup has brought along.
// etcd frees that in the background.
func (sp *Space) dropHistory(ctx context.Context) {
	sp.measureSpace(ctx)
	used, quota := sp.used()
	if used <= quota/3 || sp.compactNow(ctx) != nil { // the records may fit all the same
		return
	}
	for before := used + 1; used < before && sleep(ctx, 2*spaceInterval) == nil; {
		sp.measureSpace(ctx)
		before = used
		used, _ = sp.used()
	}
}

// grows reports whether a caller has given s more to hold than the room that is kept for any record. A claim or a rollback only brings back what was.
func (s *Sandbox) grows() bool {
	const small = 256
	size := func(s *Sandbox) int {
		bytes := proto.Size(s.Spec)
		for name, value := range s.Labels {
			bytes += len(name) + len(value)
		}
		return bytes
	}
	return s.Epoch == s.was.Epoch && s.Generation == s.was.Generation && size(s) > max(size(s.was), small)
}
