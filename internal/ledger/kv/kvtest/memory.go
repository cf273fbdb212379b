// Package kvtest has a kv.Store in memory, which a test holds to real etcd's behaviour.
package kvtest

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Memory is a kv.Store that never fails.
type Memory struct {
	mu             sync.Mutex
	rev, compacted int64
	keys           []string // sorted; every key there has ever been
	// history has each key's versions, oldest first. A deletion has Version zero.
	history map[string][]kv.Pair
}

// New returns an empty store.
func New() *Memory { return &Memory{rev: 1, history: map[string][]kv.Pair{}} }

// Backup returns a copy that goes its own way.
func (m *Memory) Backup() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &Memory{rev: m.rev, compacted: m.compacted, keys: slices.Clone(m.keys), history: map[string][]kv.Pair{}}
	for key, versions := range m.history {
		c.history[key] = slices.Clone(versions)
	}
	return c
}

// Close implements kv.Store.
func (m *Memory) Close() error { return nil }

// Space implements kv.Store. It is always empty.
func (m *Memory) Space(context.Context) (kv.Space, error) { return kv.Space{}, nil }

// Compact implements kv.Store.
func (m *Memory) Compact(_ context.Context, rev int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if rev <= m.compacted || rev > m.rev {
		return kv.ErrCompacted
	}
	m.compacted = rev
	return nil
}

// Txn implements kv.Store.
func (m *Memory) Txn(_ context.Context, txn kv.Txn) (kv.Result, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := distinctPuts(txn.Then, map[string]bool{}); err != nil {
		return kv.Result{}, err
	}
	if _, ops := m.branch(txn); slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Rev > m.rev || op.Rev > 0 && op.Rev < m.compacted }) {
		return kv.Result{}, kv.ErrCompacted
	}
	wrote := false
	res := m.run(txn, &wrote)
	if wrote {
		m.rev++
	}
	res.Rev, res.Cluster = m.rev, 1
	return res, nil
}

func distinctPuts(ops []kv.Op, seen map[string]bool) error {
	for _, op := range ops {
		switch op.Kind {
		case kv.KindTxn:
			if err := distinctPuts(op.Txn.Then, seen); err != nil {
				return err
			}
		case kv.KindPut, kv.KindDelete:
			if put, again := seen[op.Key]; again && (put || op.Kind == kv.KindPut) {
				return fmt.Errorf("%w: %s is written twice", kv.ErrRejected, op.Key)
			}
			seen[op.Key] = op.Kind == kv.KindPut
		}
	}
	return nil
}

func (m *Memory) at(key string, rev int64) kv.Pair {
	for _, p := range slices.Backward(m.history[key]) {
		if p.Rev <= rev {
			if p.Version == 0 {
				break
			}
			return p
		}
	}
	return kv.Pair{}
}

func (m *Memory) branch(txn kv.Txn) (bool, []kv.Op) {
	for _, c := range txn.If {
		if !c.Holds(m.at(c.Key, m.rev)) {
			return false, txn.Else
		}
	}
	return true, txn.Then
}

// run writes at the next revision, which reads see and comparisons do not.
func (m *Memory) run(txn kv.Txn, wrote *bool) kv.Result {
	ok, ops := m.branch(txn)
	res := kv.Result{Succeeded: ok, Replies: make([]kv.Reply, len(ops))}
	for i, op := range ops {
		old := m.at(op.Key, m.rev+1)
		switch op.Kind {
		case kv.KindGet:
			res.Replies[i] = m.read(op)
		case kv.KindPut:
			if at, known := slices.BinarySearch(m.keys, op.Key); !known {
				m.keys = slices.Insert(m.keys, at, op.Key)
			}
			now := kv.Pair{Key: op.Key, Value: op.Value, Rev: m.rev + 1, Version: old.Version + 1, Created: old.Created}
			if old.Version == 0 {
				now.Created = now.Rev
			}
			m.history[op.Key], *wrote = append(m.history[op.Key], now), true
		case kv.KindDelete:
			if old.Rev != 0 {
				m.history[op.Key], *wrote = append(m.history[op.Key], kv.Pair{Rev: m.rev + 1}), true
			}
		case kv.KindTxn:
			nested := m.run(*op.Txn, wrote)
			if res.Replies[i].Nested = &nested; nested.Succeeded {
				nested.Replies = nil
			}
		}
	}
	return res
}

func (m *Memory) read(op kv.Op) (reply kv.Reply) {
	if op.Rev == 0 {
		op.Rev = m.rev + 1
	}
	if op.End == "" {
		op.End = op.Key + "\x00"
	}
	from, _ := slices.BinarySearch(m.keys, op.Key)
	for _, key := range m.keys[from:] {
		if key >= op.End {
			break
		}
		p := m.at(key, op.Rev)
		if p.Rev == 0 {
			continue
		}
		if reply.Count++; op.KeysOnly {
			p.Value = nil
		}
		if !op.CountOnly && (op.Limit == 0 || len(reply.Pairs) < op.Limit) {
			reply.Pairs = append(reply.Pairs, p)
		}
	}
	return reply
}
