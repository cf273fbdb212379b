package ledger

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A batch by label that keeps finding new sandboxes asks all gateways to delay the forks that make them. That is advice,
// on which nothing but the batch's end depends (journal/bugs/pause-misses-forks.md).
const (
	// DelayPoll is how long a gateway may take to hear of a delay, or of its end.
	DelayPoll = 250 * time.Millisecond
	// A delay is written again every RenewInterval. Whoever sees it unchanged for delayLife removes it.
	delayLife = 5 * RenewInterval
)

// DelayForks asks that forks with all of labels wait, until ctx ends.
func (l *Ledger) DelayForks(ctx context.Context, labels map[string]string) {
	key, value := delayPrefix+randomName(), mustMarshal(&recordpb.Family{Labels: labelHashes(labels)})
	go func() {
		for err := ctx.Err(); err == nil; err = sleep(ctx, RenewInterval) {
			_, _ = l.conn.retry(ctx, kv.Txn{Then: []kv.Op{kv.Put(key, value)}}) // the loop asks
		}
		_, _ = l.conn.try(l.conn.closed, 0, kv.Txn{Then: []kv.Op{kv.Delete(key)}}, delayLife) // or else it lapses
	}()
}

// Delays is a recent view of the calls to DelayForks that are under way.
type Delays struct {
	labels atomic.Pointer[[][]string]
	// unused counts the polls since Cover was last called.
	unused atomic.Int64
}

// WatchDelays returns a view that is refreshed until ctx ends, but seldom while there are no forks.
func (l *Ledger) WatchDelays(ctx context.Context) *Delays {
	d := new(Delays)
	d.labels.Store(new([][]string))
	go func() {
		for seen := map[int64]time.Time{}; sleep(ctx, DelayPoll) == nil && l.conn.closed.Err() == nil; {
			if n, rest := d.unused.Add(1), int64(delayLife/DelayPoll); n > rest && n%rest != 0 && len(seen) == 0 {
				continue
			}
			reply, _ := l.conn.readOne(ctx, kv.Prefix(delayPrefix)) // in doubt there are none
			var labels [][]string
			next := map[int64]time.Time{}
			for _, p := range reply.Pairs {
				if next[p.Rev] = seen[p.Rev]; next[p.Rev].IsZero() {
					next[p.Rev] = time.Now()
				}
				var m recordpb.Family
				if time.Since(next[p.Rev]) > delayLife {
					_ = l.conn.deleteUnchanged(ctx, []kv.Pair{p}) // or else the next round does
				} else if unmarshal(p, &m) == nil {
					labels = append(labels, m.Labels)
				}
			}
			seen = next
			d.labels.Store(&labels)
		}
	}()
	return d
}

// Cover reports whether a fork whose children have these labels should wait.
func (d *Delays) Cover(labels map[string]string) bool {
	d.unused.Store(0)
	return slices.ContainsFunc(*d.labels.Load(), func(wanted []string) bool {
		have := labelHashes(labels)
		return !slices.ContainsFunc(wanted, func(hash string) bool { return !slices.Contains(have, hash) })
	})
}
