package kv

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

var errStranger = errors.New("this member belongs to another etcd cluster, which lacks our records")

// A Cluster is a Store with several members, any of which may come back empty, as a cluster of its own.
type Cluster interface {
	// MoveOn sends the next try to the next member.
	MoveOn()
	// EachSpace asks every member, and returns by its address what each says before ctx ends.
	EachSpace(ctx context.Context) map[string]Space
	// Expect fails, from now on, the tries at a member whose value of key is not ours, unless most members are of its cluster.
	Expect(key string, isOurs func(value []byte) bool)
}

// strangers goes by etcd's own id for its cluster, and reads the key only when that changes, as it also does in a restore.
type strangers struct {
	mu     sync.Mutex
	key    string
	isOurs func([]byte) bool
	ours   uint64
	// ids has what each member last gave.
	ids map[*grpc.ClientConn]uint64
}

func (e *etcd) MoveOn() { e.current.Store((e.current.Load() + 1) % uint32(len(e.conns))) }

func (e *etcd) Expect(key string, isOurs func([]byte) bool) {
	s := &e.strangers
	s.mu.Lock()
	defer s.mu.Unlock()
	s.key, s.isOurs, s.ids = key, isOurs, map[*grpc.ClientConn]uint64{}
}

// checkMember says whether to believe an answer from the cluster with that id.
func (e *etcd) checkMember(ctx context.Context, conn *grpc.ClientConn, id uint64) error {
	s := &e.strangers
	if s.believes(conn, id, len(e.conns)) {
		return nil
	}
	res, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(s.key)})
	if err != nil {
		return err
	}
	if res.Header.ClusterId != id || len(res.Kvs) == 0 || !s.isOurs(res.Kvs[0].Value) {
		return errStranger
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ours = id
	return nil
}

func (s *strangers) believes(conn *grpc.ClientConn, id uint64, members int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isOurs == nil {
		return true
	}
	s.ids[conn] = id
	alike := 0
	for _, other := range s.ids {
		if other == id {
			alike++
		}
	}
	return id == s.ours || 2*alike > members
}
