package etcdcopy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Open returns a read-only ledger of the records in a file that etcd has saved. It runs no etcd, which would have to
// listen somewhere, and would ask for the cluster's logins.
func Open(ctx context.Context, file string) (*ledger.Ledger, error) {
	if err := verifyChecksum(file); err != nil {
		return nil, err
	}
	var s *savedEtcd
	err := unlessDamaged(func() (err error) {
		s, err = loadSnapshot(file)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", file, err)
	}
	records, err := ledger.OpenCopy(ctx, s)
	if errors.Is(err, kv.ErrRejected) || err == nil && records.Provisional() { // the ledger tries to start a cluster in an empty etcd
		return nil, errors.New("etcd holds no cluster: check --etcd")
	}
	return records, err
}

// unlessDamaged returns an error where bbolt, which trusts its file, would end the process. etcd's checksum also covers a database that was damaged already.
func unlessDamaged(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if why := recover(); why != nil {
			err = fmt.Errorf("the database is damaged: %v", why)
		}
	}()
	return read()
}

// verifyChecksum compares the file with the SHA-256 at its end, as `etcdutl snapshot restore` will.
func verifyChecksum(file string) error {
	f, err := os.Open(file)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	hash := sha256.New()
	if _, err := io.CopyN(hash, f, info.Size()-sha256.Size); err != nil {
		return err
	}
	sum, err := io.ReadAll(f)
	if err == nil && !bytes.Equal(sum, hash.Sum(nil)) {
		err = fmt.Errorf("%s does not match its checksum", file)
	}
	return err
}

// savedEtcd is a kv.Store that has a snapshot's last revision, and rejects writes.
type savedEtcd struct {
	rev   int64
	pairs map[string]kv.Pair
	keys  []string // sorted
}

// lastRevision returns that of the last write in a file that etcd has saved.
func lastRevision(file string) (rev int64, err error) {
	if err := verifyChecksum(file); err != nil {
		return 0, err
	}
	db, err := bbolt.Open(file, 0o400, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	err = db.View(func(tx *bbolt.Tx) error {
		if history := tx.Bucket(schema.Key.Name()); history != nil {
			if last, _ := history.Cursor().Last(); last != nil {
				rev = mvcc.BytesToRev(last).Main
			}
		}
		return nil
	})
	return rev, err
}

func loadSnapshot(file string) (*savedEtcd, error) {
	db, err := bbolt.Open(file, 0o400, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	s := &savedEtcd{pairs: map[string]kv.Pair{}}
	err = db.View(func(tx *bbolt.Tx) error {
		history := tx.Bucket(schema.Key.Name())
		if history == nil {
			return errors.New("it is no snapshot of etcd")
		}
		// The bucket has every write that has not been compacted, in order of revision.
		return history.ForEach(func(revision, value []byte) error {
			var p mvccpb.KeyValue
			if err := proto.Unmarshal(value, &p); err != nil {
				return err
			}
			s.rev = mvcc.BytesToRev(revision).Main
			key := string(p.Key)
			if mvcc.IsTombstone(revision) {
				delete(s.pairs, key)
			} else {
				s.pairs[key] = kv.Pair{Key: key, Value: p.Value, Rev: p.ModRevision, Version: p.Version, Created: p.CreateRevision}
			}
			return nil
		})
	})
	s.keys = slices.Sorted(maps.Keys(s.pairs))
	return s, err
}

func (s *savedEtcd) Txn(_ context.Context, txn kv.Txn) (kv.Result, error) {
	res := kv.Result{Rev: s.rev, Succeeded: !slices.ContainsFunc(txn.If, func(c kv.Cmp) bool { return !c.Holds(s.pairs[c.Key]) })}
	ops := txn.Then
	if !res.Succeeded {
		ops = txn.Else
	}
	for _, op := range ops {
		if op.Kind != kv.KindGet || op.Rev != 0 && op.Rev != s.rev {
			return kv.Result{}, kv.ErrRejected
		}
		res.Replies = append(res.Replies, s.get(op))
	}
	return res, nil
}

func (s *savedEtcd) get(op kv.Op) kv.Reply {
	if op.End == "" {
		op.End = op.Key + "\x00"
	}
	from, _ := slices.BinarySearch(s.keys, op.Key)
	to, _ := slices.BinarySearch(s.keys, op.End)
	keys := s.keys[from:max(from, to)]
	reply := kv.Reply{Count: len(keys)}
	for _, key := range keys {
		if op.CountOnly || op.Limit > 0 && len(reply.Pairs) == op.Limit {
			break
		}
		reply.Pairs = append(reply.Pairs, s.pairs[key])
	}
	return reply
}

func (*savedEtcd) Compact(context.Context, int64) error    { return kv.ErrRejected }
func (*savedEtcd) Space(context.Context) (kv.Space, error) { return kv.Space{}, nil }
func (*savedEtcd) Close() error                            { return nil }
