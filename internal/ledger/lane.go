package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
)

// Writes go through a few lanes. A lane is a key of this process's own, which
// every batch on it compares and then puts, with the batch's number. So of all
// the tries ever sent against one revision of that key at most one is applied,
// and the key says which, and at what revision. A change that is refused puts a
// key of its own in that revision. So its outcome is known whatever has happened
// to its records since, and to etcd's history.
const (
	// A lane is given up long before a janitor would remove its key.
	laneIdle     = 10 * time.Minute
	laneLifetime = time.Hour
)

type lane struct {
	name  string // changes each time that it is opened
	key   string // empty until opened
	rev   int64
	batch uint64
	used  time.Time
}

// send sets each request's outcome, or returns one error for them all.
func (conn *connection) send(ctx context.Context, ln *lane, batch []*request) error {
	// After a jump of the wall clock, a janitor may be tidying this very lane away.
	doomed := slices.ContainsFunc(batch, func(r *request) bool { return len(r.writes) == 1 && r.writes[0].Key == ln.key })
	if ln.key == "" || doomed || time.Since(ln.used) > laneIdle {
		if err := conn.openLane(ctx, ln); err != nil {
			return err
		}
	}
	ln.batch, ln.used = ln.batch+1, time.Now()
	txn, witness := ln.txn(batch), witnessOf(batch)
	if witness != nil {
		txn.Then = append(txn.Then, witness.raise()...)
	}
	res, unsure, err := conn.sendUntilAnswered(ctx, txn)
	if rejection := err; errors.Is(rejection, kv.ErrRejected) {
		if !unsure {
			return conn.sendSingly(ctx, ln, batch, rejection)
		}
		// Another member of etcd may have taken an earlier try. A batch with no changes and no number shuts that out, or finds it.
		if res, _, err = conn.sendUntilAnswered(ctx, (&lane{key: ln.key, rev: ln.rev, used: ln.used}).txn(nil)); err == nil && res.Succeeded {
			ln.rev = res.Rev
			return conn.sendSingly(ctx, ln, batch, rejection)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	if res.Succeeded {
		if ln.rev = res.Rev; witness != nil {
			witness.noteRaise(res)
		}
		for i, r := range batch {
			r.rev = res.Rev
			if nested := res.Replies[i].Nested; !nested.Succeeded {
				r.err = r.verdict(nested.Replies)
			}
		}
		return nil
	}
	var m recordpb.Lane
	now := res.Replies[0].One()
	if err := unmarshal(now, &m); err != nil || now.Rev < ln.rev {
		// The key was removed or etcd was restored, and the evidence went with it.
		ln.key = ""
		if unsure {
			return errLaneGone
		}
		return conn.send(ctx, ln, batch)
	}
	ln.rev = now.Rev
	if m.Batch != ln.batch {
		// A batch that had been given up landed, so no try of this one can.
		return conn.send(ctx, ln, batch)
	}
	return conn.replay(ctx, ln, batch)
}

// sendSingly is send for a batch that etcd has rejected, so that only the change that is to blame fails.
func (conn *connection) sendSingly(ctx context.Context, ln *lane, batch []*request, rejection error) error {
	if len(batch) == 1 {
		return invalid("%v", rejection)
	}
	for i := range batch {
		conn.sendPart(ctx, ln, batch[i:i+1])
	}
	return nil
}

// sendUntilAnswered also reports whether any try went unanswered.
func (conn *connection) sendUntilAnswered(ctx context.Context, txn kv.Txn) (res kv.Result, unsure bool, err error) {
	for try := 0; ; try++ {
		if res, err = conn.try(ctx, try, txn, conn.timeout(try)); err == nil || errors.Is(err, kv.ErrRejected) || ctx.Err() != nil {
			return res, try > 0, err
		}
	}
}

func (ln *lane) value() []byte {
	return mustMarshal(&recordpb.Lane{Batch: ln.batch, Used: encodeTime(ln.used), Level: uint32(level.Top)})
}

func (ln *lane) txn(batch []*request) kv.Txn {
	txn := kv.Txn{If: []kv.Cmp{kv.Unchanged(ln.key, ln.rev)}, Else: []kv.Op{kv.Get(ln.key)}}
	var hints []string
	for i, r := range batch {
		txn.Then = append(txn.Then, kv.Nest(kv.Txn{If: r.guards, Then: r.writes, Else: append(r.probes(), kv.Put(ln.refusalKey(i), nil))}))
		hints = append(hints, r.hints...)
	}
	always := []kv.Op{kv.Put(ln.key, ln.value())}
	slices.Sort(hints)
	for _, key := range slices.Compact(hints) {
		always = append(always, kv.Put(key, binary.AppendUvarint([]byte(ln.name), ln.batch)))
	}
	txn.Then = append(txn.Then, kv.Nest(kv.Txn{Then: always}))
	return txn
}

// openLane creates a key for ln. No batch is ever guarded by a key's absence,
// which could come true again. This is also where an emptied etcd is noticed,
// as no write gets past it.
func (conn *connection) openLane(ctx context.Context, ln *lane) error {
	*ln = lane{name: DeriveID(ln.name), used: time.Now()}
	key := lanePrefix + ln.name
	reads := []kv.Op{kv.Get(key), kv.Get(clusterKey)}
	res, err := conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Absent(key)}, Then: append(slices.Clone(reads), kv.Put(key, ln.value())), Else: reads})
	if err != nil {
		return err
	}
	if err := conn.checkCluster(res.Replies[1].One()); err != nil {
		return err
	}
	ln.key, ln.rev = key, res.Replies[0].One().Rev
	if res.Succeeded {
		ln.rev = res.Rev
	}
	return nil
}

// refusalKey is put whenever the change at that place in a batch is refused.
func (ln *lane) refusalKey(place int) string { return refusalPrefix + ln.name + strconv.Itoa(place) }

// replay finds the outcomes of the lane's last batch, whose reply was lost. What was refused is sent again, to learn why.
func (conn *connection) replay(ctx context.Context, ln *lane, batch []*request) error {
	res, err := conn.read(ctx, kv.Get(ln.key).Keys(), kv.Prefix(refusalPrefix+ln.name).Keys())
	if err != nil {
		return fmt.Errorf("%w: %s", ErrUnknown, err.Error())
	}
	if res.Replies[0].One().Rev != ln.rev {
		return errLaneGone
	}
	refusedAt := revisions(res.Replies[1].Pairs)
	var refused []*request
	for i, r := range batch {
		if r.rev = ln.rev; refusedAt[ln.refusalKey(i)] == ln.rev {
			refused = append(refused, r)
		}
	}
	if len(refused) > 0 {
		conn.sendPart(ctx, ln, refused)
	}
	return nil
}

var errLaneGone = fmt.Errorf("%w: its lane is gone", ErrUnknown)

// sendPart is send for some of a batch, whose failure is not the others'.
func (conn *connection) sendPart(ctx context.Context, ln *lane, part []*request) {
	if err := conn.send(ctx, ln, part); err != nil {
		for _, r := range part {
			r.err = err
		}
	}
}

// removeRefusals deletes the keys that outlive their lanes.
func (conn *connection) removeRefusals(ctx context.Context) error {
	return conn.sweep(ctx, kv.Prefix(refusalPrefix).Keys(), func(pairs []kv.Pair) error {
		lanes, err := conn.readOne(ctx, kv.Op{Key: lanePrefix, End: refusalPrefix}.Keys())
		if err != nil {
			return err
		}
		open := revisions(lanes.Pairs)
		return conn.deleteUnchanged(ctx, slices.DeleteFunc(pairs, func(p kv.Pair) bool {
			name := suffix(p.Key, refusalPrefix, 0)
			return open[lanePrefix+name[:min(len(name), nameLen)]] != 0
		}))
	})
}
