package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// etcd stays with one member until a try fails or is slow there, then moves to the next.
// The stock client takes members in turn, so a frozen one would stall a third
// of all calls for as long as gRPC's keepalive takes to notice.
type etcd struct {
	conns     []*grpc.ClientConn
	quotas    map[*grpc.ClientConn]*quotaGauge
	current   atomic.Uint32
	strangers strangers
}

// slow is just under the interval of renewals, so that the next goes to another member.
const slow = 900 * time.Millisecond

// Dial returns a Store on the etcd cluster at endpoints, which are URLs or
// host:port. It connects in the background.
func Dial(endpoints []string, config *tls.Config, more ...Option) (Store, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no etcd endpoints")
	}
	e := &etcd{quotas: map[*grpc.ClientConn]*quotaGauge{}}
	for _, endpoint := range endpoints {
		address, secure := strings.CutPrefix(endpoint, "https://")
		address, plain := strings.CutPrefix(address, "http://")
		address, secure = strings.TrimSuffix(address, "/"), secure || config != nil && !plain
		transport := insecure.NewCredentials()
		if secure {
			transport = credentials.NewTLS(config)
		}
		var options []grpc.DialOption
		for _, option := range more {
			options = append(options, option())
		}
		conn, err := grpc.NewClient("passthrough:///"+address, append(options,
			grpc.WithTransportCredentials(transport),
			grpc.WithNoProxy(),
			// Hosts must be heard again soon after an outage, however long it was.
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second},
				MinConnectTimeout: 2 * time.Second,
			}),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("etcd endpoint %s: %w", endpoint, err), e.Close())
		}
		e.conns, e.quotas[conn] = append(e.conns, conn), newQuotaGauge(address, secure, config)
	}
	e.current.Store(rand.Uint32N(uint32(len(e.conns))))
	return e, nil
}

func (e *etcd) Close() (err error) {
	for _, conn := range e.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

func (e *etcd) try(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	// A member cut off from the leader then refuses at once.
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	i := e.current.Load()
	moveOn := func() { e.current.CompareAndSwap(i, (i+1)%uint32(len(e.conns))) }
	defer time.AfterFunc(slow, moveOn).Stop()
	err := call(ctx, e.conns[i])
	if isDenial(err) {
		return fmt.Errorf("%w: %s", ErrDenied, rpctypes.ErrorDesc(err))
	}
	switch status.Code(err) {
	case codes.OK:
		return nil
	case codes.InvalidArgument:
		return fmt.Errorf("%w: %w", ErrRejected, err)
	case codes.OutOfRange:
		return fmt.Errorf("%w: %w", ErrCompacted, err)
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		moveOn()
	}
	return fmt.Errorf("%s: %w", addressOf(e.conns[i]), err)
}

func (e *etcd) Compact(ctx context.Context, rev int64) error {
	return e.try(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := pb.NewKVClient(conn).Compact(ctx, &pb.CompactionRequest{Revision: rev})
		return err
	})
}

func (e *etcd) Space(ctx context.Context) (space Space, err error) {
	err = e.try(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		space, err = e.spaceOf(ctx, conn)
		return err
	})
	return space, err
}

func (e *etcd) EachSpace(ctx context.Context) map[string]Space {
	var mu sync.Mutex
	var all sync.WaitGroup
	spaces := map[string]Space{}
	for _, conn := range e.conns {
		all.Go(func() {
			space, err := e.spaceOf(ctx, conn)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			spaces[addressOf(conn)] = space
		})
	}
	all.Wait()
	return spaces
}

func (e *etcd) spaceOf(ctx context.Context, conn *grpc.ClientConn) (Space, error) {
	res, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return Space{}, err
	}
	spent := slices.ContainsFunc(res.Errors, func(alarm string) bool { return strings.Contains(alarm, pb.AlarmType_NOSPACE.String()) })
	space := Space{Used: res.DbSizeInUse, File: res.DbSize, Quota: res.DbSizeQuota, Spent: spent, Version: res.Version}
	if space.Quota == 0 {
		space.Quota = e.quotas[conn].get(ctx)
	}
	return space, nil
}

func addressOf(conn *grpc.ClientConn) string {
	return strings.TrimPrefix(conn.Target(), "passthrough:///")
}

func (e *etcd) Txn(ctx context.Context, txn Txn) (result Result, err error) {
	err = e.try(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		res, err := pb.NewKVClient(conn).Txn(ctx, request(txn))
		if err == nil {
			err = e.checkMember(ctx, conn, res.Header.ClusterId)
		}
		if err == nil {
			result = Result{Succeeded: res.Succeeded, Replies: replies(res), Rev: res.Header.Revision, Cluster: res.Header.ClusterId}
		}
		return err
	})
	return result, err
}

func request(txn Txn) *pb.TxnRequest {
	req := &pb.TxnRequest{Success: requestOps(txn.Then), Failure: requestOps(txn.Else)}
	for _, c := range txn.If {
		cmp := &pb.Compare{Key: []byte(c.Key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.Rev}}
		if c.MinVersion > 0 {
			cmp.Result, cmp.Target = pb.Compare_GREATER, pb.Compare_VERSION
			cmp.TargetUnion = &pb.Compare_Version{Version: c.MinVersion - 1}
		} else if c.Above != "" {
			cmp.Result, cmp.Target = pb.Compare_GREATER, pb.Compare_VALUE
			cmp.TargetUnion = &pb.Compare_Value{Value: []byte(c.Above)}
		}
		req.Compare = append(req.Compare, cmp)
	}
	return req
}

func requestOps(ops []Op) []*pb.RequestOp {
	out := make([]*pb.RequestOp, len(ops))
	for i, op := range ops {
		key := []byte(op.Key)
		switch op.Kind {
		case KindGet:
			out[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
				Key: key, RangeEnd: []byte(op.End), Revision: op.Rev, Limit: int64(op.Limit), KeysOnly: op.KeysOnly, CountOnly: op.CountOnly,
			}}}
		case KindPut:
			out[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: op.Value}}}
		case KindDelete:
			out[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
		case KindTxn:
			out[i] = nest(grouped(request(*op.Txn)))
		}
	}
	return out
}

func nest(req *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: req}}
}

func grouped(req *pb.TxnRequest) *pb.TxnRequest {
	if writes := req.Success; len(writes) > MaxNestedCmps {
		req.Success = nil
		for group := range slices.Chunk(writes, groupSize) {
			req.Success = append(req.Success, nest(&pb.TxnRequest{Success: group}))
		}
	}
	return req
}

func replies(res *pb.TxnResponse) []Reply {
	out := make([]Reply, len(res.Responses))
	for i, r := range res.Responses {
		if nested := r.GetResponseTxn(); nested != nil {
			out[i].Nested = &Result{Succeeded: nested.Succeeded}
			if !nested.Succeeded {
				out[i].Nested.Replies = replies(nested)
			}
		} else if read := r.GetResponseRange(); read != nil {
			out[i].Count = int(read.Count)
			for _, p := range read.Kvs {
				out[i].Pairs = append(out[i].Pairs, Pair{Key: string(p.Key), Value: p.Value, Rev: p.ModRevision, Version: p.Version, Created: p.CreateRevision})
			}
		}
	}
	return out
}
