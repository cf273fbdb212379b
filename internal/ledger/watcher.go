package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A Watcher tells any number of waiters that their sandboxes' records have changed, at a cost to etcd that does not
// depend on their number. One loop reads the stamps of the records' shards (shards.go), and rereads the records in
// those that have a new one. It rests nine times as long as it works. A Watcher is safe for concurrent use.
type Watcher struct {
	ledger *Ledger

	mu      sync.Mutex
	shards  map[string]*watchedShard
	polling bool
}

type watchedShard struct {
	// stamp was read before the records that are marked as checked. Only the loop uses it.
	stamp   kv.Pair
	records map[string]*watchedRecord
}

type watchedRecord struct {
	*Sandbox
	changed chan struct{}
	checked bool
	waiters int
	// left is when a waiter last did. The record is watched for ShortTerm longer, as a client repeats its call.
	left time.Time
}

// NewWatcher returns a watcher, which reads nothing while nobody waits.
func NewWatcher(l *Ledger) *Watcher { return &Watcher{ledger: l, shards: map[string]*watchedShard{}} }

// Await returns true once the record may differ from s, which must not be changed afterwards, and false if ctx ends first.
// It also returns true if etcd does not answer.
func (w *Watcher) Await(ctx context.Context, s *Sandbox) bool {
	r := w.join(s)
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		r.waiters, r.left = r.waiters-1, time.Now()
	}()
	select {
	case <-r.changed:
		return true
	case <-ctx.Done():
		return false
	}
}

func (w *Watcher) join(s *Sandbox) *watchedRecord {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r := w.findLocked(s.ID); r != nil && r.Rev != s.Rev {
		w.wakeLocked(r)
	}
	name := shardOf(s.ID)
	if w.shards[name] == nil {
		w.shards[name] = &watchedShard{records: map[string]*watchedRecord{}}
	}
	r := w.findLocked(s.ID)
	if r == nil {
		r = &watchedRecord{Sandbox: s, changed: make(chan struct{})}
		w.shards[name].records[s.ID] = r
	}
	r.waiters++
	if !w.polling {
		w.polling = true
		go w.poll()
	}
	return r
}

// Recall returns the record that is being watched, or nil. It may be out of date, which Await then soon says. It must not be changed.
func (w *Watcher) Recall(id string) *Sandbox {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r := w.findLocked(id); r != nil {
		return r.Sandbox
	}
	return nil
}

// Wake ends the waits for a record that the caller knows to have changed.
func (w *Watcher) Wake(id string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r := w.findLocked(id); r != nil {
		w.wakeLocked(r)
	}
}

func (w *Watcher) findLocked(id string) *watchedRecord {
	if shard := w.shards[shardOf(id)]; shard != nil {
		return shard.records[id]
	}
	return nil
}

func (w *Watcher) wakeLocked(r *watchedRecord) {
	if w.findLocked(r.ID) == r {
		delete(w.shards[shardOf(r.ID)].records, r.ID)
		close(r.changed)
	}
}

func (w *Watcher) poll() {
	for took := time.Duration(0); ; {
		time.Sleep(min(max(9*took, DelayPoll/4), longestTry))
		began, names := time.Now(), w.prune()
		if len(names) == 0 {
			return
		}
		for names := range slices.Chunk(names, kv.MaxOps) {
			if w.check(names) != nil {
				w.wakeAll()
				break
			}
		}
		took = time.Since(began)
	}
}

// prune forgets what nobody waits for, and returns the other shards. If there is none, the loop must end.
func (w *Watcher) prune() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(w.shards, func(_ string, shard *watchedShard) bool {
		maps.DeleteFunc(shard.records, func(_ string, r *watchedRecord) bool { return r.waiters == 0 && now.Sub(r.left) > ShortTerm })
		return len(shard.records) == 0
	})
	w.polling = len(w.shards) > 0
	return slices.Collect(maps.Keys(w.shards))
}

func (w *Watcher) wakeAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, shard := range w.shards {
		for _, r := range shard.records {
			w.wakeLocked(r)
		}
	}
}

// check wakes the waiters for whatever has changed in the named shards.
func (w *Watcher) check(names []string) error {
	ctx, cancel := context.WithTimeout(w.ledger.conn.closed, ShortTerm)
	defer cancel()
	ops := make([]kv.Op, len(names))
	for i, name := range names {
		ops[i] = kv.Get(stampPrefix + name)
	}
	res, err := w.ledger.conn.read(ctx, ops...)
	if err != nil {
		return err
	}
	doubted := w.doubted(names, res.Replies)
	ids := slices.Sorted(maps.Keys(doubted))
	records, err := w.ledger.GetSandboxes(ctx, ids)
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, now := range records {
		if r := doubted[ids[i]]; now == nil || now.Rev != r.Rev {
			w.wakeLocked(r)
		}
	}
	return err
}

// doubted returns the records that are new here, or whose shards have new stamps. The caller must reread them.
func (w *Watcher) doubted(names []string, stamps []kv.Reply) map[string]*watchedRecord {
	w.mu.Lock()
	defer w.mu.Unlock()
	doubted := map[string]*watchedRecord{}
	for i, name := range names {
		shard, stamp := w.shards[name], stamps[i].One()
		same := shard.stamp.Rev == stamp.Rev && slices.Equal(shard.stamp.Value, stamp.Value)
		shard.stamp = stamp
		for id, r := range shard.records {
			if !same || !r.checked {
				doubted[id], r.checked = r, true
			}
		}
	}
	return doubted
}
