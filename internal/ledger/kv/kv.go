// Package kv is the little of etcd that the ledger uses: linearizable
// transactions, and reads of history. It has no leases and no watches, because
// neither tells the truth while a member is frozen.
package kv

import (
	"context"
	"errors"
)

// Store is a multi-version key-value store.
type Store interface {
	// Txn makes one try. After any error but ErrRejected and ErrCompacted, the
	// transaction may have been applied, or may still be at any later time.
	Txn(ctx context.Context, txn Txn) (Result, error)
	// Compact forgets history before rev.
	Compact(ctx context.Context, rev int64) error
	// Space says how full the store is.
	Space(ctx context.Context) (Space, error)
	Close() error
}

// Space is a store's size in bytes, history included.
type Space struct {
	// Quota is zero if the store does not say.
	Used, Quota int64
	// File is the size of the member's file, free pages included. etcd compares this, and not Used, with Quota.
	File int64
	// Spent says that the quota has been reached, and that every write fails until an operator clears the alarm.
	Spent bool
	// Version is that of the member that has answered.
	Version string
}

var (
	// ErrRejected means that the request was not applied, and never will be.
	ErrRejected = errors.New("etcd rejected the request")
	// ErrCompacted means that etcd does not have the revision asked for.
	ErrCompacted = errors.New("etcd does not have that revision")
)

// etcd allows 128 operations along any path through nested transactions, by
// default. These shares of it add up to that, so any etcd will do.
const (
	// MaxOps bounds a transaction that nests no others.
	MaxOps = 128
	// MaxNested bounds a transaction that nests others.
	MaxNested = 40
	// MaxNestedCmps bounds the comparisons of a nested transaction. Its Else may be one longer.
	MaxNestedCmps = 47
	// MaxNestedWrites bounds the Then of a nested transaction, which is sent in
	// groups of groupSize.
	MaxNestedWrites = MaxNestedCmps * groupSize

	groupSize = MaxOps - MaxNested - MaxNestedCmps - 1
)

// Txn applies Then if every comparison holds, and Else otherwise. Comparisons
// of nested transactions see the state before the outer one. No key may be
// written twice.
type Txn struct {
	If         []Cmp
	Then, Else []Op
}

// Cmp is a condition on one key.
type Cmp struct {
	Key string
	// If MinVersion is set, the key must have been put at least that often. If Above is, it must have a value that sorts after that.
	// Otherwise it must have been last put at Rev, or be absent if Rev is zero.
	MinVersion, Rev int64
	Above           string
}

// Unchanged holds if key was last put at rev.
func Unchanged(key string, rev int64) Cmp { return Cmp{Key: key, Rev: rev} }

// Absent holds if key does not exist.
func Absent(key string) Cmp { return Cmp{Key: key} }

// Exists holds if key exists.
func Exists(key string) Cmp { return Cmp{Key: key, MinVersion: 1} }

// Holds evaluates c on its key's pair, which is zero if the key is absent.
func (c Cmp) Holds(p Pair) bool {
	if c.MinVersion > 0 {
		return p.Version >= c.MinVersion
	}
	if c.Above != "" {
		return string(p.Value) > c.Above
	}
	return p.Rev == c.Rev
}

// Kind is what an Op does.
type Kind uint8

// The kinds of Op.
const (
	KindGet Kind = iota
	KindPut
	KindDelete
	KindTxn
)

// Op is one step of a transaction.
type Op struct {
	Kind  Kind
	Key   string
	Value []byte
	Txn   *Txn

	// A read with End covers [Key, End). One with Rev reads history.
	End                 string
	Rev                 int64
	Limit               int
	KeysOnly, CountOnly bool
}

// Get reads one key.
func Get(key string) Op { return Op{Key: key} }

// Prefix reads every key that starts with prefix, which must be ASCII.
func Prefix(prefix string) Op {
	end := []byte(prefix)
	end[len(end)-1]++
	return Op{Key: prefix, End: string(end)}
}

// Put writes one key.
func Put(key string, value []byte) Op { return Op{Kind: KindPut, Key: key, Value: value} }

// Delete removes one key.
func Delete(key string) Op { return Op{Kind: KindDelete, Key: key} }

// Nest runs txn inside another. Its Then may only write.
func Nest(txn Txn) Op { return Op{Kind: KindTxn, Txn: &txn} }

// Keys makes a read leave values out.
func (o Op) Keys() Op { o.KeysOnly = true; return o }

// Count makes a read only count.
func (o Op) Count() Op { o.CountOnly = true; return o }

// At makes a read see revision rev, or the present if rev is zero.
func (o Op) At(rev int64) Op { o.Rev = rev; return o }

// First makes a read stop after n keys.
func (o Op) First(n int) Op { o.Limit = n; return o }

// After makes a range start past key, if that is within it.
func (o Op) After(key string) Op { o.Key = max(o.Key, key+"\x00"); return o }

// Result is the outcome of a transaction.
type Result struct {
	Succeeded bool
	// Replies has one entry for each Op of the branch taken, except that it is
	// empty for a nested transaction that succeeded.
	Replies []Reply
	// Rev is the store's revision afterwards, and Cluster is etcd's own id.
	// Neither is set for a nested transaction.
	Rev     int64
	Cluster uint64
}

// Reply is the outcome of one Op.
type Reply struct {
	Pairs []Pair
	// Count is the number of keys in the range, whatever the limit.
	Count  int
	Nested *Result
}

// One returns the first pair, or a zero one.
func (r Reply) One() Pair {
	if len(r.Pairs) == 0 {
		return Pair{}
	}
	return r.Pairs[0]
}

// Pair is a key that exists.
type Pair struct {
	Key   string
	Value []byte
	// Rev is when it was last put, and Version how often since it was created.
	Rev, Version int64
	// Created is the revision of that.
	Created int64
}
