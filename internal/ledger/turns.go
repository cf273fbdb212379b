package ledger

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

const (
	turnRenewal = 2 * time.Second
	turnLook    = 200 * time.Millisecond
	// turnSilence is how long a turn must go unrenewed before a waiter takes it. Looks are counted, so an outage of etcd is nobody's silence.
	turnSilence = 10 * time.Second
)

// TakeTurn waits until nobody else in the cluster has the turn of that name, and keeps it until done is called or ctx ends.
// It only saves work: one who is silent loses the turn without being told, so the work must be safe to do twice.
func (l *Ledger) TakeTurn(ctx context.Context, name string) (done func(), err error) {
	key, holder := turnPrefix+DeriveID("turn", name), rand.Text()
	// put writes the key if it is still at rev, and returns it as it then is.
	put := func(ctx context.Context, rev int64) (kv.Pair, error) {
		res, err := l.conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(key, rev)}, Then: []kv.Op{kv.Put(key, []byte(holder))}, Else: []kv.Op{kv.Get(key)}})
		if err != nil || res.Succeeded {
			return kv.Pair{Value: []byte(holder), Rev: res.Rev}, err
		}
		return res.Replies[0].One(), nil
	}
	var turn kv.Pair
	for silence := time.Duration(0); string(turn.Value) != holder; silence += turnLook {
		was := turn.Rev
		if was == 0 || silence >= turnSilence {
			turn, err = put(ctx, was)
		} else if err = sleep(ctx, turnLook); err == nil {
			var reply kv.Reply
			reply, err = l.conn.readOne(ctx, kv.Get(key))
			turn = reply.One()
		}
		if err != nil {
			return nil, err
		}
		if turn.Rev != was {
			silence = 0
		}
	}
	held, done := context.WithCancel(ctx)
	go func() {
		// A renewal is not cut short, as the deletion needs its revision.
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		context.AfterFunc(held, func() { time.AfterFunc(turnSilence, cancel) })
		for sleep(held, turnRenewal) == nil {
			var err error
			if turn, err = put(ctx, turn.Rev); err != nil || string(turn.Value) != holder {
				return
			}
		}
		// If this fails, the next waiter takes the turn for its silence.
		_, _ = l.conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(key, turn.Rev)}, Then: []kv.Op{kv.Delete(key)}})
	}()
	return done, nil
}
